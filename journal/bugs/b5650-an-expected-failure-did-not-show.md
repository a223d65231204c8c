# B5650: CI failed because the expected failure of B490 did not show in one run

Status: fixed.

## How it showed
CI failed at a525e4b3 in `TestOutagesOfOverAGraceLeaveRoomForRepairs`, under the race detector, after two whole runs had passed. The end of the test's log was cut off.
A model then saw the first loss heal in time, so that the bug did not show, in 4 runs of 100.

## Cause
The test had six hosts away in turn, twice, and then lost a seventh. In the second round each host hands its seats back to their standbys, as CI's log shows, so there is little new trash. Now and then enough room is left.
Any of some 120 expected failures can do the same, since most draw their keys at random, and one run that keeps a promise does not show that a bug is gone.

## Fix
- In the second round two hosts are away at a time, and up to three are then lost. More losses alone still left 1 run of 100. With both, the bug showed in 180 runs of 180, and in 179 at the first loss.
  `TestAFullSwarmWithNoOutagesHasRoomForThreeLosses` is the control, and passed 100 of 100.
- `knownbug.Shows` takes a bug for gone only if it shows in none of four runs, each in a new process. A run that fails in any other way fails the test. No ordinary test is ever repeated.

## Cost
An expected failure that has become unreliable goes unnoticed in CI for longer. `HOLDFAST_ONE_TRY=1` shows it.

## Tests
Those two, and `TestAnExpectedFailureFailsOnceItsBugIsGone` in `internal/drill/knownbug`.
