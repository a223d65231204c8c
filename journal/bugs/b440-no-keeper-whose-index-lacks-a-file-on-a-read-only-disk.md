# B440: a keeper whose index lacked a file ended at once on a read-only disk

Status: fixed.

## How it showed
Shown on real processes by a model that tested B370's fix, from its author's lead. A lone member was restarted with its folder read-only, once without the index's `rows` and `headers`, and once
with 140,000 files and without their run. Both times it exited with `open the index: … read-only file system`, and so did not come back with the disk (P9, P76). Without `rows` and `headers` on a writable disk, it started.

## Cause
The index made what it lacked when it was opened, and an error there ended the keeper.

## Fix
A file that cannot be created is left for the next test write that passes. If a run cannot be written, the index ends there, as it does at a damaged list, and the rest comes from the shelves (`catalog/index/open.go`).

## Cost
Until its disk takes writes, such a keeper may answer `unavailable` for the files that its index lacks. Keeping a lost run's pointers in memory instead could take several GiB.
If the write of a run fails only for a moment, the later lists are fetched from the hosts again.

## Tests
`TestAnIndexThatLacksFilesOpensOnAReadOnlyDisk` in `keeper/catalog/index` fails without the fix. With it, the keepers of both cases stayed up, named the cause, and once the disk was writable served the six files that were tried, and stored again.
The second, with a deadline of ten minutes, took about 55 s to come back, waiting for its etcd to be started again.

## Attacked
Only by its author so far: with one member of three, under load, as B370's entry says.
