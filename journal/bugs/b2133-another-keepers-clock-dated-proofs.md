# B2133: if a keeper's clock was fast, `stat` could give too late a bound for a proof that the keepers have forgotten

Status: fixed.

## How it showed
A model that read `stat` found it (P25, P74). On fake time, a proof was dated an hour ahead, which would also hide that the next was overdue. It was not run on real processes.

## Cause
`stat` gathers the last proofs from all keepers, and took each keeper's dates as they came.

## Fix
Each keeper also tells its time, and the one that was asked corrects the dates to its own clock (`byOurClock` in `lookup/stat.go`). Those of a keeper of 0.1.0 stay as they are.

A second model tried that on real processes, with one keeper an hour fast, and found two more ways.
- A client did not correct the answers of the fast keeper itself. A report now has its keeper's time, in an optional field, and the client corrects the dates to its own clock.
- `proved_after` came from the date in the group's ID, which the fast keeper gave it, and even displaced a known proof. That date is no longer used.

## Tests
`TestAnotherKeepersWrongClockChangesNoLastProof` and `TestAGroupThatAFastKeeperOpenedIsNotProvedInTheFuture` in `keeper/lookup`, and `TestStatDatesProofsByTheClientsClock` in `client`.

## What was tried
The group's date was first left out only if it was in the future, or over three beats after a known proof. Once it had passed, and with no proof known, the bound was still too late.
No rule can tell that case apart: a keeper whose clock was put right finds the same date on its disk as one that stored the file that much later.

## Cost
`proved_after` lies a period before the time through which the host has been proved, and so can be from before the file was stored. That is true, but B1446's test forbade it, and now allows just that.
After a lost catalog, a slot of a young group is `suspect` until its first proof, like that of an old one.
