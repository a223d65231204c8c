# B1522: with one host down, `put --name` sent and charged unchanged files again

Status: fixed.

## How it showed
A model that tested the clients ran the same `put --name` twice, with one host off. The second run made a version, and took quota for good (P26, P110, P175).

## Cause
A small file counted as stored only if all n slots of its pack were proved.

## Fix
It is enough that the pack can be read, since it was acknowledged before, and repair mends it. `--remove` still needs every slot, as it deletes the only other copy. It sends a file again at most once.

## Tests
`TestUnchangedFilesAreNotSentAgainForOneAbsentHost` in `internal/keeper`.
