# B470: trash that was unreadable at a host's first inventory was never compared again

Status: partly fixed.

## How it showed
Found by a tester of the fix to [B380](b380-trash-of-a-group-that-a-backup-lists.md), who wrote none of it. On real processes, four hosts left, their successors died, and the catalog was restored from a backup that had 8 of 20 files.
The four came back without permission to open the files in their trash, which was put right 24 s later. The other 12 files stayed `not_found`, and each host was called safe to switch off, in two runs of two.
With readable trash, all 20 were repaired. That breaks P11, P16 and P42.

## Cause
Most trash is compared with the lists only at a host's first inventory in a generation. A refusal does not fail that inventory, and was not remembered.

## Fix
The keeper remembers that it missed some of a host's trash, and compares that trash at each inventory until it misses none (`recovery/trashed.go`).

## Cost
While one file in a host's trash cannot be opened, all its trash is described at each inventory.

## What is left
The note is in the keeper's memory, so with several keepers it is lost if that keeper restarts or the host passes to another. Until the trash can be read, its unlisted files are `not_found` after `end-wait`.

*Left to try:* save the note in the host's record, and count such a host as unheard. No fix for this part has been tried.

## Tests
`TestTrashThatCouldNotBeReadAtFirstIsComparedOnceItCan` in `keeper`, which also has the expected failure.

## Attacked
Only by its author. In two reruns of the case, all 20 files were repaired.

## Known issue
After a restore and `end-wait`, a file that the catalog has forgotten, and whose last slots are in trash that its hosts cannot open, is `not_found`. It comes back once they can,
unless a keeper has restarted meanwhile, or those hosts have passed to another keeper. Mend the hosts' disks and permissions before you run `end-wait`.
