# B2195: a `put --name` that began while the keeper restarted stored unchanged files again

Status: fixed.

## How it showed
A model that tested the clients found it on real processes. It made seven versions, and used up the quota (P175, P26).

## Cause
A name or a key that could not be read counted as new, and a pack that no keeper answered for as lost.

## Fix
None of these says anything of a file. The read is tried again for as long as `--timeout` allows, and otherwise the file fails.

## Tests
`TestAPutThatBeginsWhileTheKeeperRestartsKnowsItsUnchangedFiles` in `internal/keeper/tests/names`.
