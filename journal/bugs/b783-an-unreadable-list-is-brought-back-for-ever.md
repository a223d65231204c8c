# B783: trash with an unreadable packing list is brought back and dropped for ever

Status: fixed.

## How it showed
Found on real processes by a model that tested the fix to [B710](b710-unreadable-slots-in-the-trash.md), which caused it. After a restore, two hosts had `EIO` in one page of the packing list of a shelf in their trash. The group was repaired, and its files were read.
The two shelves were brought back and dropped about six times in each deadline. `status` warned of a surge of drops, as for a stolen key (P48), in five runs of five, three of them with errors in more than that page. `host leave` did not end. With the previous release, the hosts were called safe to switch off.

## Cause
A shelf in the trash that names no files is brought back, and is asked for again while it is recorded as unread (`isSpare` in `recovery/spares.go`). Its description now says that the list is unreadable, so it stays on that record, and is then handed over as any stray is.

## Fix
The fix to [B781](b781-an-unreadable-log-hides-a-forgotten-file.md): a shelf that cannot read its list names its slots by their headers, and is then not recorded as unread.
If it cannot read those either, it stays on that record, but cannot be handed over, which takes the same scan.

## Cost
None beyond that of B781.

## Tests
`TestTrashWithAnUnreadableListIsNotBroughtBackForEver` in `keeper/tests/trash`, which failed without the fix. On real processes there was no warning, both hosts were called safe to switch off, and the file was read after they were erased.

## Attacked
A model repeated the case on real processes under a keeper of the previous release. There was no warning, both hosts were called safe to switch off, and the file was read after they were erased.
With errors in all but the head, under the new keeper, the hosts kept their shelves and were not called safe, and the file was read once the errors had passed.
