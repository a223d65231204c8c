# B5720: a keeper that rests for being slow leaves half of the groups with a broken keeper

Status: fixed.

## How it showed
A model that tested the fix of [B5453](b5453-a-slow-keeper-takes-its-work-back-at-once.md) found it on real processes (P4, P50), with two keepers and a deadline of 18 s.
One had a slow link, and gave up its work three times. Then the other ran out of descriptors, and a host was killed. That host's shelves were rebuilt after so many deadlines:

| | a525e4b3 | with the fix of B5453 | now |
|---|---|---|---|
| the slowness has been mended | 0.3 | 2.8, in two runs | 0.5 |
| the keeper stays slow | half still waited after 10 | the same | 0.3 |

The other figures are of one run each. The last column's build also had an unrelated change to the planner.

## Cause
Where all keepers rest, all work, until one wakes and takes everything. Two things kept the slow one from waking:
- The rest that B5453 brought in lasts for up to a day, and nothing ended it when the other keeper failed. That was a regression.
- `othersHaveRoom` in `keeper/fitness` went by `AllCanWork`, which is true when all rest. So the keeper stayed "far behind".

## Fix
A keeper that has work though it rests ends its rest for lag (`EndRestForLag`). And the others have no room while one of them rests. The model that found the bug wrote the fix.

## Cost
If the other keeper recovers soon, the slow one has had its hosts back early, and must fall behind again before it rests.

## Tests
`TestAKeeperThatWasBehindRestsNoLongerOnceNoOtherIsFit` in `internal/keeper/fitness` has a check for each cause. Both fail without the fix.
