# B370: a keeper that was started on a read-only disk ended at once

Status: fixed.

## How it showed
Found by a model that tested B304's fix, on real processes. A lone member was restarted with its folder mounted read-only, as a failing disk often is. It exited with `truncate …/index/headers: invalid argument`,
so none of 12 files could be read, and it did not come back with the disk (P3, P29, P50).

## Cause
The index cuts its files to their sound length whenever it is opened, and an error there ended the keeper.

## Fix
Such an index finds the files that it has, and takes no list (`catalog/index`). A miss in it is never sure. Once a test write passes, it opens its files again and cuts them.

## Cost
A keeper whose index has the wrong owner stays up, unfit for work, where it exited.

## Tests
`TestAnIndexOnAReadOnlyDiskFindsFilesAndTakesListsOnceItCan` in `keeper/catalog/index` fails without the fix. With it, the keeper of the first case served reads, named the cause, and stored again once the disk was writable.
So did one member of three, under load.

## Attacked
By a model that wrote none of the fix, on real processes. A keeper still exited if its index lacked its files, or a run: see [B440](b440-no-keeper-whose-index-lacks-a-file-on-a-read-only-disk.md).
With that fixed too, one member of three had a read-only index while stores went on, and was then left alone. It served all 33 files, and denied none: before the disk came back, after it, and after a kill.
