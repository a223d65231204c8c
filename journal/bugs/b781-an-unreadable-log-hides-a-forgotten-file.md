# B781: read errors in a shelf's log and list make a forgotten file `not_found`

Status: open.

## How it showed
Found on real processes by a tester of the fixes to [B710](b710-unreadable-slots-in-the-trash.md) and [B711](b711-unreadable-shelves-left-out-of-an-inventory.md). The catalog was restored from a backup that knew a group and lacked one of its files, and the admin ran `end-wait`.
Then k hosts came back with the file's last slots in their trash, and with `EIO` in both places for the packing list, or in the log and the list. In six runs of nine with no spare host, the file was `not_found` (P16), in some with no warning of those shelves.
It was read once the errors had passed, and no host was called safe to switch off. With errors in only the log, or only one page of the list, or with three more hosts, it was read throughout.

## Cause
This is from the code. The shelf is brought back, has its seat again, and is given the catalog's shorter list, since it cannot prove its own. `Shelf.Unlisted` goes by the log, which reads as empty, and the inventory passes over an error in the list.
So the shelf seems to keep just its group's list. The keeper does not ask for its description, and takes it off the record of unread shelves. `Shelf.HidesFiles` would not notice the log either.

## Fix
None was written, for lack of time to test one.

*Left to try:* have the inventory name a sealed shelf as unreadable if an error of the disk hits its log or list, without leaving it out of the comparison.

## Cost
None.

## Tests
Expected failure: `TestAnUnreadableLogHidesNoUnlistedSlot` in `host/shelf`.

## Attacked
There is no fix to attack.

## Known issue
After a restore and `end-wait`, a file that the backup lacks may be `not_found` while the only hosts that have it get read errors in the log or packing list of its shelves.
Nothing is deleted, and the file is read once the errors pass. Have failing disks mended before you run `end-wait`.
