# B2305: a killed `put` can keep other hosts from leaving, if one host never gets its slot

Status: partly fixed. Effect: repair.

## How it showed
A model that tested the admin's tools found it. A put was killed with five of six slots sent, and the hosts restarted, so the file was listed as partial. The sixth host then had a read-only disk, or was slow and restarted once.
The hole stayed, and `host leave` made no progress on any other host of the group. No acknowledged slot went unrepaired.

## Cause
No shelf is handed over until its group is whole. No seat moved for a partial file, since hosts can add one to make a holder fail. And a holder that was late and failed is left alone for eight deadlines.

## Fix
A host says in its ping that it cannot write, and its shelf may then move. No other host can make it say so. That case never ended before.

A holder that falls silent, or no longer knows its order, is asked again after a pause that begins at 90 s and doubles, as in B690. The four hours are now for one that keeps the order and never finishes.
On real processes with a deadline of 60 s, the hole was filled 4 s after the slow host's restart. Before, it was still open after 120 s. Each is one run.

## Cost
A liar that drops each order late is asked eight times more before its pause reaches four hours.

## What is left
A holder that answers pings and never finishes keeps the hole, so the group's other hosts cannot leave.
To leave partial files out of `seats.Whole` would let them, but would weaken that guard for any acknowledged file that is listed as partial (see B12).

## Tests
`TestAPartialFilesHoleMovesFromAHolderThatCannotWrite` and `TestAHolderThatDropsAPartialFileIsSoonTriedAgainAndThenEverLessOften` in `planner`.
Expected failure: `TestAPartialFilesHoleMovesFromAHolderThatNeverFinishes`.
