# B2303: a corrupt inode of one of a keeper's top folders kept it down

Status: fixed.

## How it showed
A model that tested the admin's tools found it. One inode on ext4 was cleared while the node was stopped. If it was the index's or the lock's, the node exited 1. If it was under etcd's folder, the member never got its vote. With the same file deleted, all started.

## Cause
Such a file can be neither opened, removed nor renamed, and the node insisted on one of those.

## Fix
The node goes round the file (`disk/corrupt.go`). The index, the lock's folder and etcd's two key files take the next name, such as `index-2`, and keep it, so that a mended old index is never taken up again.
A folder of etcd's that cannot be removed is renamed. A plain I/O error does not count, since it may pass. The cost is the old folder's space, until the admin has checked the file system and deleted it.

A model that wrote none of that reopened it, as `data`, `data/etcd` and the folders right in that still kept a keeper down (P76). They hold a member's vote, and with a `current-2`, a mended `current` could come back with an old one.
So before a keeper starts, `data/etcd` is renamed if it has a corrupt entry, and its sound entries are moved back (`disk.Weed`). If `data` or `data/etcd` is corrupt itself, the keeper begins with an empty `data-anew-2`, and stays with it (`disk.Renew`).
Either way it is a member with an empty disk, which catches up before it votes. The errors of a network mount that is away do not count as corruption.
A model that tested this found that the search for the newest folder stopped at the first missing number. After two corruptions, with the older folders deleted as the runbook says, the keeper left `data-anew-3` for an empty `data`. It now takes the highest number.

## Cost
A lone keeper that goes round its catalog must recover it from the hosts, as after any damage to it. `data-anew-2` lies beside `data`, even if that was a link to another disk.
A host does not go round its `data`, since a check of the file system may bring its shelves back. P76 is about keepers.

## Tests
`TestAKeeperStartsThoughAFileThatItCanMakeAgainIsCorrupt` in `e2e`, and `corrupt_linux_test.go` in `internal/system/disk`.
