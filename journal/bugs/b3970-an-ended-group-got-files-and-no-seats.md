# B3970: a keeper with a failing index gave an ended group files and no seats

Status: fixed.

## How it showed
Seed 9300055 of the simulator, at 5007672d, ended in a panic. No file was lost. The real program contains such a panic, but every inventory that showed a shelf of that group would have failed, on any keeper.

## Cause
A keeper whose index has been wiped wants again every list that it had held, even that of a group which has since ended. It took a shelf's list in its place. The record then had a file and no seats, which nothing expects.

## Fix
`ReplaceList` refuses a record with no seats. That seed then passes.

## Tests
`TestAGroupWithNoSeatsTakesNoShelfsList` in `internal/keeper/catalog`.
