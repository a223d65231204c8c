# B2133: if a keeper's clock is wrong, `stat` can date proofs in the future

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that read `stat` found it (P25, P74). On fake time, a proof was dated an hour ahead, which would also hide that the next was overdue. It was not run on real processes.

## Cause
`stat` gathers the last proofs from all keepers, and took each keeper's dates as they came.

## Fix
Each keeper also tells its time, and the one that was asked corrects the dates to its own clock (`byOurClock` in `lookup/stat.go`). Those of a keeper of 0.1.0 stay as they are.

## Tests
`TestAnotherKeepersWrongClockChangesNoLastProof` in `keeper/lookup`.

## What is left
A second model tried it on real processes, with one keeper an hour fast. `proved_after` comes from the date in the group's ID, which that keeper gave it. And a client does not correct the answers of the fast keeper itself.
No fix has been tried. Expected failure, for the first: `TestAGroupThatAFastKeeperOpenedIsNotProvedInTheFuture`.
