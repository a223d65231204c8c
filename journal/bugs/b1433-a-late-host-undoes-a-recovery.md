# B1433: one late host undid a recovery

Status: fixed.

## How it showed
Found by a model that tested the admin's tools.

## Cause
Its mark, of an earlier generation of the lost catalog, counted as a second loss.

## Fix
A mark from before a generation that is known to be lost is no news.

## Tests
`TestAHostThatComesLateDoesNotUndoARecovery` in `internal/keeper/tests/names`.
