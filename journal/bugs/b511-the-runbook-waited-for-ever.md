# B511: the runbook's wait after a lost catalog never ended while a tenth of the seats were away

Status: fixed.

## How it showed
Found by reading. The runbook had the admin wait in a loop for `sure`, and only then run `end-wait`. With over a tenth of the seats away for good, only `end-wait` makes the keepers sure.

## Cause
The loop had no limit, and the text did not name that case.

## Fix
The loop ends after twenty minutes, the longest that a scan takes, and the text says to go on.

## Cost
None.

## Tests
The runbook's commands are run as a test, with every host there. No test waits the twenty minutes.
A second model checked that the test is as strict: it gives up after four minutes, long before the loop does.

## Attacked
By a model that wrote none of the fix, on real processes. The catalog was lost while two hosts of nine were away for good. The loop, cut to 40 turns, ended in 44 s with the keepers unsure, and all 20 files were read. After `end-wait` they were sure, and every file was whole.
