# B2303: a corrupt inode of one of a node's top folders keeps it down

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the admin's tools found it. One inode on ext4 was cleared while the node was stopped. If it was the index's or the lock's, the node exited 1. If it was under etcd's folder, the member never got its vote. With the same file deleted, all started.

## Cause
Such a file can be neither opened, removed nor renamed, and the node insisted on one of those.

## Fix
The node goes round the file (`disk/corrupt.go`). The index, the lock's folder and etcd's two key files take the next name, such as `index-2`, and keep it, so that a mended old index is never taken up again.
A folder of etcd's that cannot be removed is renamed. A plain I/O error does not count, since it may pass. The cost is the old folder's space, until the admin has checked the file system and deleted it.

A corrupt inode of `data`, `data/etcd` or a folder right in that, such as `current`, still needs a check of the file system, or a new folder.

## Tests
`TestAKeeperStartsThoughAFileThatItCanMakeAgainIsCorrupt` in `e2e`, and `corrupt_linux_test.go` in `internal/system/disk`. Etcd's part needs a mounted image, and was checked end to end only with one.

## What is left
A model that wrote none of the fix reopened this. P76 has a keeper start whatever is damaged, so it covers the folders above too. With `data/etcd/current` cleared, a member runs but is not ready after 45 s. Those folders hold a member's vote, so we did not give them new names. By reading, the rule for other files is unsafe here: a member renames `current` whenever it replaces its data, so with `current-2` away for that moment, a mended `current` would come back with an old vote.

Expected failures: `TestAKeeperStartsThoughItsDataFolderIsCorrupt`, and `TestAMemberServesThoughAFolderOfEtcdsIsCorrupt` for `data/etcd` and `data/etcd/current`.
