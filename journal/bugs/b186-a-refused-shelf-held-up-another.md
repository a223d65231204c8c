# B186: a shelf that the free hosts kept refusing held up the repair of another

Status: fixed.

## How it showed
`TestAStallerThatSeemsSlowInAStormIsReplacedInTime` failed in about one run of 200, with a slot still lost after a deadline. Found by a developer who wrote none of the planner.
In a run that was traced, the two free hosts had 49 orders each for a large shelf, which they refused as busy, and none for the lost slot. It was not shown on real processes.

## Cause
A refusal uses up a host's turn until its next ping. The refused shelf was first in the queue again each time, and first moves are planned before extra ones.

## Fix
When a host that has already been tried for a shelf refuses it, that shelf asks no tried host for two beats (`End` in `planner/planner.go`). The host's next turn goes to another shelf.

## Cost
A shelf that every free host has refused is offered every two or three beats, where it was every beat.

## Tests
`TestAShelfThatTheOnlyFreeHostKeepsRefusingHoldsUpNoOther`, in `keeper/repair/planner`. The test that showed it is unchanged.

## Attacked
By a model that tested repair, and wrote none of the fix. It was only read. No case was made for it on real processes.
