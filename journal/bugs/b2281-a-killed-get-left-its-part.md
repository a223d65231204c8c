# B2281: each killed `get -o` of up to 256 MiB left a hidden file for good

Status: fixed.

## How it showed
A model that tested the clients killed a `get -o` of 60 MiB twice. The third run started from nothing, and left two `.holdfast-*.part` files (P131).

## Cause
Such a file had a random hidden name.

## Fix
The hidden name follows from the content ID and the path, whatever the size. That alone would fail one of two runs that fetch the same file to the same path at once, which used to work.
So a run locks the hidden file, and one that cannot have it takes a random name. If that second run is killed, its file stays. An interrupt now keeps the start of a file of 16 MiB or more, as in a restore.

## Tests
`TestASaveTakesUpThePartOfOneThatWasKilled` and `TestTwoSavesOfOneFileToOnePathBothSucceed` in `internal/app/bulk`.
