# B781: read errors in a shelf's log and list make a forgotten file `not_found`

Status: fixed.

## How it showed
Found on real processes by a model that tested the fixes to [B710](b710-unreadable-slots-in-the-trash.md) and [B711](b711-unreadable-shelves-left-out-of-an-inventory.md). The catalog was restored from a backup that knew a group and lacked one of its files, and the admin ran `end-wait`.
Then k hosts came back with the file's last slots in their trash, and with `EIO` in both places for the packing list, or in the log and the list. In six runs of nine with no spare host, the file was `not_found` (P16), in some with no warning of those shelves.
It was read once the errors had passed, and no host was called safe to switch off. With errors in only the log, or only one page of the list, or with three more hosts, it was read throughout.

## Cause
This is from the code. The shelf is brought back, has its seat again, and is given the catalog's shorter list, since it cannot prove its own. `Shelf.Unlisted` goes by the log, which reads as empty, and the inventory passes over an error in the list.
So the shelf seems to keep just its group's list. The keeper does not ask for its description, and takes it off the record of unread shelves. `Shelf.HidesFiles` would not notice the log either.

## Fix
- If an error of the disk hits a sealed shelf's log or list, `Shelf.Unlisted` goes by the slots' headers. Without its list, all of them count as unlisted. So the keeper learns of the file, and can read it.
- If that fails too, the inventory says so (`Holding.HidesFiles`). The keeper then asks for the description, records the shelf as unread, and keeps what it had recorded of its files.

## Cost
An inventory has a new field, which a host of an earlier version never sets. Each inventory and description of such a shelf reads a page of every slot.
While a shelf's list cannot be read, `status` counts its slots as unlisted, and `purge` passes over the shelf.

## Tests
`TestAnUnreadableLogHidesNoUnlistedSlot` in `host/shelf` and `TestSeatedShelvesThatCannotCountTheirSlotsWithholdNotFound` in `keeper/tests/trash`, each of which failed without its part of the fix.
On real processes the file was read while the errors lasted, in each of the three cases that had shown the bug.

## Attacked
A model repeated the case on real processes. With errors in the log and list the file was read, under a keeper of the previous release too. With errors in all but the head it was `unavailable`, `status` named the hosts, `purge` refused, and it was read once they had passed.
With errors in the lists of four seated shelves, `purge` offered no listed slot, under either version of the keeper.

The fix needs both sides upgraded. The file was `not_found` while the errors lasted with hosts of the previous release (one run), and with its keeper if the errors hit the slots too (two runs).
A log and list that read as zeros, with no error, still hide the file: [B798](b798-a-blank-log-hides-a-forgotten-file.md).
