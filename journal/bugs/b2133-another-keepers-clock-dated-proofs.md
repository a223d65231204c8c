# B2133: if a keeper's clock was fast, `stat` can give too late a bound for a proof that the keepers have forgotten

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that read `stat` found it (P25, P74). On fake time, a proof was dated an hour ahead, which would also hide that the next was overdue. It was not run on real processes.

## Cause
`stat` gathers the last proofs from all keepers, and took each keeper's dates as they came.

## Fix
Each keeper also tells its time, and the one that was asked corrects the dates to its own clock (`byOurClock` in `lookup/stat.go`). Those of a keeper of 0.1.0 stay as they are.

A second model tried that on real processes, with one keeper an hour fast, and found two more ways.
- A client did not correct the answers of the fast keeper itself. A report now has its keeper's time, in an optional field, and the client corrects the dates to its own clock.
- `proved_after` came from the date in the group's ID, which the fast keeper gave it, and even displaced a known proof. That date is now left out if it is in the future, or over three beats after a known proof (`openedAt`).

## Tests
`TestAnotherKeepersWrongClockChangesNoLastProof` and `TestAGroupThatAFastKeeperOpenedIsNotProvedInTheFuture` in `keeper/lookup`, and `TestStatDatesProofsByTheClientsClock` in `client`.

## What is left
Once the fast keeper's date has passed, and if no keeper remembers an earlier proof, `proved_after` can be that date until the slot's next proof. It is then too late, though not in the future.
The last case of the second test is expected to fail.

We tried leaving the group's date out altogether. That case then passed, but `TestStatInventsNoLastProofWhenTheKeeperThatCheckedItHasRestarted` failed: the bound lay 13 s before the file existed, which is true, but what B1446 forbade.
No rule passes both. A keeper that is stopped and has its clock put right finds the same date on its disk as one that stored the file that much later. We kept the older test.
