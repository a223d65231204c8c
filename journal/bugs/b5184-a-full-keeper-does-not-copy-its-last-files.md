# B5184: a lone keeper that restarts with a full disk does not repair the last files that it acknowledged, until the disk has room

Status: open. Effect: repair.

## How it showed
A model that tested the core saw it once on real processes, at 2 of 6. The keeper's disk filled, and it acknowledged 20 more files. It was killed, and started with the disk still full.
It had lost shelves of the older files copied, and not of those 20, which fell to four slots (P521). They healed once the disk had room.

## Cause
etcd's log had room for those stores, but the keeper could no longer save its own copy of the catalog. With no quorum it goes by that copy, which lacks them. No fix has been tried.

## Tests
`TestAKeeperThatRestartsWithAFullDiskHasItsLastFilesCopied` in `internal/keeper/tests/repair` is expected to fail. An older file on the same dead host is copied.

## Known issue
Free some of the keeper's disk at once.
