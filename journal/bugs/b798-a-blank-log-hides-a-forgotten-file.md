# B798: a log and list that read as zeros make a forgotten file `not_found`

Status: open.

## How it showed
Found on real processes by a tester of the fix to [B781](b781-an-unreadable-log-hides-a-forgotten-file.md). The case is the same, but the disk reports no error: the log and the packing list of k shelves in the trash were overwritten with zeros.
The file's slots were whole, and it was `not_found` after `end-wait` in six runs of six with no spare host (P16). No warning named it. In two runs it was read within a minute. In the other four it was still denied after 75 s, in three of them also after a restart of those hosts and the keeper, at a deadline of 30 s.
`purge` offered nothing, and neither host was called safe to switch off. The file was read with no damage, with only the log damaged, with three more hosts, and with the shelves not in the trash, in one run or two of each.

The previous release shows it too. It is a case that B781's fix leaves, and no reason to undo that.

## Cause
This is from the code. The shelf has its seat again, and is given the catalog's shorter list. `Shelf.Unlisted` goes by the slots' headers only after an error of the disk, and a blank log reads as an empty one.
So the shelf seems to keep just its group's list. The scrub should rebuild the log from the headers, and why that did not end the denial in every run was not traced.

## Fix
None was tried, for lack of time.

*Left to try:* have `Shelf.Unlisted` go by the headers if the log lacks a place that the list names, or always use `checkedLog`.

## Cost
None.

## Tests
Expected failure: `TestABlankLogHidesNoUnlistedSlot` in `host/shelf`.

## Attacked
There is no fix to attack.

## Known issue
After a restore from a backup and `end-wait`, a newer file can stay `not_found` if its last slots are in the trash of hosts whose disks have silently lost both the log and the packing list of those shelves.
Nothing is deleted, and `holdfast inspect` on those hosts shows the slots. Have spare hosts running before you restore the keepers, and keep the damaged hosts' folders.
