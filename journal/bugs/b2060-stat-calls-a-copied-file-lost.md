# B2060: `stat` says `lost` of a file whose slots are on copies with no seat

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that tested the fix of [B51](b51-nothing-without-keepers.md) found it on real processes (P25). With two keepers of three down, all six holders of a file lost their shelves, three at a time, and the last keeper had them copied.
When the quorum returned, `stat` said `lost` for 2 to 4 s, while `get` read the file.

## Cause
`stat` judged a file by its seats alone. These fail their challenges before repair has given them to the copies. Readers are also sent to shelves with no seat.

## Fix
Before a file is called lost, each lost slot's spares and copies are challenged (`lookup/stat.go`). If one passes, the slot is `suspect`. With k of those the file is `unavailable`, or `repairing` if the client can read it.

## What is left
A copy counts only if the keeper that is asked knows of it, by its own order or from an inventory, and its host answers.
Saying `unavailable` until every host has shown its shelves since the quorum's return would cover more. That has not been built: it would delay the true answer after each restart of a keeper, and a name that resumes past a lost version waits for that answer.

## Cost
A `stat` of a file that seems lost sends a challenge for each spare of its lost slots, within the same time limit as before.

## Tests
`TestAFileThatLivesOnCopiesIsNotCalledLostWhenTheQuorumReturns` in `internal/keeper`.
Expected failure: `TestAFileIsNotCalledLostBeforeItsCopiesAreFound`, in `internal/keeper`.

## Known issue
If most of a file's shelves were lost and copied while the keepers had no quorum, `stat` can say `lost` from the quorum's return until the copies' hosts have answered a keeper.
