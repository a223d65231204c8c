# B2001: an abandoned write landed over a later `put --name` of unchanged bytes

Status: fixed.

## How it showed
A model that tested names found it on real processes. With the keeper paused, an S3 write timed out. `put --name` then confirmed the key's old bytes, and the abandoned write landed after it, in 11 of 12 tries (P174).

## Cause
[B1402](b1402-abandoned-s3-write-lands-later.md)'s fix relies on the later write making a version. Unchanged files make none (P175).

## Fix
A put that leaves a file out first *fences* the name (`Name.Confirm`): the keepers raise a count in its head. Each version says which count it was decided under, and is refused as overtaken under any other.
A fence waits its turn as a version does, so it starves no writer. It costs one write to the catalog for each such run. A writer of release 0.1.0 sends no count, and is stopped only if its offer came first.

## Tests
`TestAnAbandonedWriteDoesNotUndoAPutOfUnchangedFiles` in `internal/keeper/tests/names`.
