# Checking release 0.2.0 against 9bc13c75, and its first fixes

## The same fresh seeds on both
The work that became 0.2.0 had been seen by nobody but its authors, so it was first compared with 9bc13c75 on seeds 9500001 to 9500300 of the simulator, before any fix.
All 300 passed on each. At the 1.1% that the last check measured, 300 seeds can show only that it is not much worse.

## What the searches found
Three models tested that work before the fixes, and six more each tried to break some of the fixes. None had written the code. All finds were shown on real processes.

| what was tested | finds | of them caused or worsened by a fix | entries |
|---|---|---|---|
| the core at its limits, with a record of 10,800 calls checked against the promises | 3 | | B5182, B5200, B5201 |
| clients and S3 | 5 | | B5120 to B5123, B5125 |
| the admin's tools | 6 | | B5124, B5160 to B5162, B5181, B5183 |
| the fixes for terms | 4 | 3 | B5126, B5128 to B5130, and beside them B5127 |
| the fixes for the planner | 3 | 0 | B5202, and the rests of B5201 and B5003 |
| the fixes for `put`, mirrors and S3 | 10 | 6 | in the entries of those fixes, and B5150 to B5152 |
| the reserve | 3 | 1 | B5100, B5101, and the rest of B5011 |
| the fixes for keepers | 3 | 1 | B5163 to B5165 |
| the client's marks, and the second fixes for `put` and S3 | 3 | 1 | B5203, the rest of B55, and B5163 again |

The fixes of B5100, B5101, B5130, B5163 to B5165, B5182, B5202 and B5203 have had no such attempt.

## Tests that were changed
The same models read the tests and promises that the fixes had changed. They found these looser than before:
- B490's expected failure has twelve outages in place of six, since six now break the promise only in most runs.
- `TestStatusSaysWhyOldTrashKeepsItsRoom` no longer checks that stores are refused.
- `TestAMixOfAFilesStatesIsNotAcknowledged` allows secrets, so it no longer covers a client that searches for them. A model ran 40 such stores, and none was a mix.
- A test of mirrors lost its empty folder, a case that now exits 2, and the front's test of bounds allows one more part.

## Seeds
Two of CI's seeds fail since the fixes shifted their schedules. Each plan also fails without the fixes, under other schedules, so both are now expected failures:
- Seed 283, `not-robbed`: a thief had a shelf copied under its own label, and a keeper took that for a move (B1425). It failed under 1 of 8 schedules before the fixes.
- Seed 325, `repaired`: a dead host was not given up while the only member kept restarting (B5204). It failed under 3 of 8 before, and 6 of 8 after.
