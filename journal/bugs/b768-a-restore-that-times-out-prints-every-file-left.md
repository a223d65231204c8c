# B768: a restore that runs out of time prints a line for every file that is left

Status: fixed.

## How it showed
Found by the model that tested the fix of [B786](b786-a-restore-that-times-out-blames-the-keepers.md), which caused it, on real processes, with no fault. It breaks no listed promise.
`get --list --timeout 3s` of 300,000 files printed about 295,000 lines on standard error, and ended a second later than before. Before that fix, and with 6c635dc, it printed 96 to 225 lines.
Four runs with 40,000 files printed over 39,000 lines each, against 121 to 270. The exit status and the summary are right. An interruption still prints 13 lines.

## Cause
A restore gave up on the rest of its list after 16 failures in a row that blamed the keepers, and such files are only counted (`find` in `bulk/restore.go`). The false blame set that off at a timeout. After B786's fix nothing did.

## Fix
A file whose first turn comes after the timeout is reported as not tried, and so is only counted. It is still `unavailable`, and still has its line with `--json`.

## Cost
None.

## Tests
`TestFilesThatTheTimeoutLeftNoTurnAreNotTried`, in `internal/app/bulk`, fails without the fix. The model's case then printed 29 and 30 lines.

## Attacked
A model that wrote none of it had six minutes, on real processes, and every exit status was right. Once, with the keeper paused and a timeout of 200 ms, the summary named a file that was not tried, and left out the advice about keepers.
The changed test was read, and is as strict.
