# B1584: a late host that alone had heard of a lost catalog's last restart undid the recovery

Status: fixed.

## How it showed
Found by a model that tested the fixes to names, on real processes. [B1433](b1433-a-late-host-undoes-a-recovery.md) had left this case.

## Cause
An empty catalog counts its generations from the start. So after a restart, a mark from before the loss passed for a later one.

## Fix
A tally says when its catalog last went back. A mark is no new loss if its host's tally is from before that, and a quorum of the witnesses has shown no sign of one.
Either alone would do in most cases, but clocks can be wrong, and a backup's witnesses may have been replaced on the admin's word.

## Tests
`TestALateHostThatAloneHeardOfTheLastGenerationsDoesNotUndoARecovery` in `internal/keeper/tests/names`.
