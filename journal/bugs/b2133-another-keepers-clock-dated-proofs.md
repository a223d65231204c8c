# B2133: one keeper's wrong clock falsified the last proofs that the others gave

Status: fixed.

## How it showed
A model that read `stat` found it (P25, P74). On fake time, a proof was dated an hour ahead, which would also hide that the next was overdue. It was not run on real processes.

## Cause
`stat` gathers the last proofs from all keepers, and took each keeper's dates as they came.

## Fix
Each keeper also tells its time, and the one that was asked corrects the dates to its own clock (`byOurClock` in `lookup/stat.go`). Those of a keeper of 0.1.0 stay as they are.

## Tests
`TestAnotherKeepersWrongClockChangesNoLastProof` in `keeper/lookup`.
