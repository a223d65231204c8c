# B783: trash with an unreadable packing list is brought back and dropped for ever

Status: open.

## How it showed
Found on real processes by a tester of the fix to [B710](b710-unreadable-slots-in-the-trash.md), which caused it. After a restore, two hosts had `EIO` in one page of the packing list of a shelf in their trash. The group was repaired, and its files were read.
The two shelves were brought back and dropped about six times in each deadline. `status` warned of a surge of drops, as for a stolen key (P48), in five runs of five, three of them with errors in more than that page. `host leave` did not end. With the previous release, the hosts were called safe to switch off.

## Cause
A shelf in the trash that names no files is brought back, and is asked for again while it is recorded as unread (`isSpare` in `recovery/spares.go`). Its description now says that the list is unreadable, so it stays on that record, and is then handed over as any stray is.

## Fix
None was written, for lack of time to test one.

*Left to try:* take a shelf off that record once it has been handed over, since a successor has then proved every slot that a scan found on it.

## Cost
None.

## Tests
Expected failure: `TestTrashWithAnUnreadableListIsNotBroughtBackForEver` in `keeper`.

## Attacked
There is no fix to attack.

## Known issue
After a restore, a shelf in the trash with a bad sector in its packing list is brought back and dropped every few minutes. `status` may then warn of a surge of drops, and that host cannot finish `host leave`. No file is harmed.
`status` also says that the host cannot show its shelves. Once every file is whole, its volunteer can delete that shelf's file.
