# B06: a file's only copy was retired, and then rotted under a green status

Status: fixed.

## How it showed
More than n−k hosts of a group stopped. An operator stored some of its files again, and one host came back, so the group healed.
Minutes later the keeper *retired* the group's other files, which had no second copy: it wrote off all their slots, and never proved or
rebuilt them again. In simulator seed 810256 an acknowledged copy was retired for an unacknowledged one, most of whose hosts colluded.

## Cause
Retiring was a lasting decision made from a passing state. The copy under review could count as its own duplicate. With that mended, two
copies could still retire each other, and the copy that was kept could be the one that failed next.

## Fix
Retiring is gone: no copy is given up for another. `status` works out at each report which lost files have a whole copy of the same root in another
group, and counts those as `copies_retired` and not as `slots_lost` (`repair/copies.go`). Nothing is written. The old copy counts as lost
again once the other needs any repair, and is itself repaired as soon as it can be, [from the other copy too](b10-a-slot-that-exists.md).

## Cost
A file that was stored again may take twice the space. A report reads up to 16,384 rows of the index while files are lost, and counts any
beyond those as lost. The write-off cause 2 is no longer written.

## Tests
`TestALostCopyIsStillRepairedAfterItsFileWasStoredAgain` failed before the fix. `TestHostsCannotTakeASeatWithAFileThatHasNoPlaceOnItsShelf` checks the counts.

## Attacked
A second model saw the test fail on the code before the fix, and reran the first case on real processes. Nothing broke.
