# B2305: a killed `put` can leave a hole that waits for hours, and keeps other hosts from leaving

Status: partly fixed. Effect: repair.

## How it showed
A model that tested the admin's tools found it. A put was killed with five of six slots sent, and the hosts restarted, so the file was listed as partial. The sixth host then had a read-only disk, or was slow and restarted once.
The hole stayed, and `host leave` made no progress on any other host of the group. No acknowledged slot went unrepaired.

## Cause
No shelf is handed over until its group is whole. No seat moved for a partial file, since hosts can add one to make a holder fail. And a holder that was late and failed is left alone for eight deadlines.

## Fix
A host says in its ping that it cannot write, and its shelf may then move. No other host can make it say so. That case never ended before.

**What is left** is the pause after one late failure: four hours at the default deadline, within the six that `host leave` waits. `status` does not explain it once the file has been stored again.
We built no fix for it. A doubling pause, as in B690, is what `TestAHolderThatNeverFinishesAPartialFileIsLeftAloneForHours` forbids, and the planner cannot tell a restart from a lie.
To leave partial files out of `seats.Whole` would let the hosts leave, but would weaken that guard for any acknowledged file that is listed as partial (see B12).

## Tests
`TestAPartialFilesHoleMovesFromAHolderThatCannotWrite` in `planner`. Expected failure: `TestAHolderThatRestartedOnceFillsAPartialFileWithinTheDeadline`.
