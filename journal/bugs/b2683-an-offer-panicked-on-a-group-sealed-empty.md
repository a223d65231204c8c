# B2683: an offer failed with a panic if the keeper's latest group had been sealed empty

Status: fixed.

## How it showed
Seed 4 of the drill ended on a keeper's log of a panic, in `intake.lagging`. The keeper went on, and only that offer failed. The code was as in ba470c3f.

## Cause
Before it opens a shared group, a keeper asks whether pings took the last one out of use. Its table still had that group as open, but the catalog had it sealed with no file, and such a group has no seats to grade.
That another keeper had sealed it is inferred.

## Fix
Only a group that the catalog has as open is graded, as everywhere else in `intake`.

## Tests
`TestAGroupThatAnotherKeeperSealedEmptyCausesNoRedraw` in `internal/keeper/intake`.
