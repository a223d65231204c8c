# B5184: a lone keeper that restarts with a full disk does not repair the last files that it acknowledged, until the disk has room

Status: open. Effect: repair.

## How it showed
A model that tested the core saw it once on real processes, at 2 of 6. The keeper's disk filled, and it acknowledged 20 more files. It was killed, and started with the disk still full.
It had lost shelves of the older files copied, and not of those 20, which fell to four slots (P521). They healed once the disk had room.

## Cause
etcd's log had room for those stores, but the keeper could no longer save its own copy of the catalog. With no quorum it goes by that copy, which lacks them.

## Tests
`TestAKeeperThatRestartsWithAFullDiskHasItsLastFilesCopied` in `internal/keeper/tests/repair` is expected to fail. An older file on the same dead host is copied.

## What was considered
Nothing was built.
- To save the copy before each acknowledgement adds two syncs to every commit of a lone keeper, since the index must be synced first.
- A reserve of room that is freed when the disk fills can be taken at once by whatever is filling it.
- To learn the files from the shelves with no quorum would be a second recovery, with no catalog to write to.

## Known issue
Free some of the keeper's disk at once.
