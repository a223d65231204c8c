# B116: a file that had k slots again was not rebuilt, while another of its group stayed lost

Status: fixed.

## How it showed
Simulator seed 94 at 5e9cbf0 broke `repaired` and `liars-caught`, once the judge no longer excused a copy that `status` had counted as retired (B115).
A file was back on k hosts, and its other six seats were never rebuilt. It needs no second copy: a host that comes back with the k-th slot will do.

## Cause
A rebuild that fails for want of slots is not ordered again until the keeper can read one of the group's lost files. A file that has k slots again no longer counts as lost, so it was
not among those that the keeper tried. If any other file of the group stayed lost, no read succeeded, and the seats stayed empty. One more loss would have lost the file.

## Fix
While a seat that has lost its whole shelf is waiting, the keeper also tries a sample of the files that are not lost.

## Cost
Up to 16 more files are read at each check of such a group, until its seats are filled.

## Tests
`TestAFileThatHasKSlotsAgainIsRebuiltThoughAnotherOfItsGroupStaysLost` in `internal/keeper/tests/repair` failed 8 runs of 10 without the fix. Seed 94 passes with it.

## Attacked
A second model gave the file a hole and not a lost seat, with no free host, in four orders of events. Each time the hole was filled once the file had k slots again.
With the fix undone, its test failed only one run of three there, so it does not always show the bug.
