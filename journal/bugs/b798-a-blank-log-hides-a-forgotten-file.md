# B798: a log and list that read as zeros make a forgotten file `not_found`

Status: fixed.

## How it showed
Found on real processes by a model that tested the fix to [B781](b781-an-unreadable-log-hides-a-forgotten-file.md). The case is the same, but the disk reports no error: the log and the packing list of k shelves in the trash were overwritten with zeros.
The file's slots were whole, and it was `not_found` after `end-wait` in six runs of six with no spare host (P16). No warning named it. In two runs it was read within a minute. In the other four it was still denied after 75 s, in three of them also after a restart of those hosts and the keeper, at a deadline of 30 s.
`purge` offered nothing, and neither host was called safe to switch off. The file was read with no damage, with only the log damaged, with three more hosts, and with the shelves not in the trash, in one run or two of each.

The previous release shows it too. It is a case that B781's fix leaves, and no reason to undo that.

## Cause
This is from the code. The shelf has its seat again, and is given the catalog's shorter list. `Shelf.Unlisted` goes by the slots' headers only after an error of the disk, and a blank log reads as an empty one.
So the shelf seems to keep just its group's list. The scrub should rebuild the log from the headers, and why that did not end the denial in every run was not traced.

## Fix
`Shelf.Unlisted` goes by the slots' headers if the log is empty, so the file is found. Whatever else a disk may hide is no longer denied, since [only a catalog that was never lost says `not_found`](../not-found-only-if-never-lost.md).

## Cost
An inventory reads the slots' headers of a sealed shelf whose log is empty.

## Tests
`TestABlankLogHidesNoUnlistedSlot` in `host/shelf`.
