# B5534: `stat` could give a dead host its successor's last proof

Status: fixed.

## How it showed
A model that tested the core found it on real processes, with three keepers, in 3 of about 15,000 rows (P25). While a killed host's seats moved, `stat` named it as `lost`, with a `last_proof` from 11 s after its death.

## Cause
Each keeper gave its last proofs by index, from its own record, which could be later than the one that `stat` was reporting on.

## Fix
The reply also names each seat's holder, and a time is dropped if that is another host (`gatherLastProofs`). An earlier version ignores the names, and gives none.

## Tests
`TestAHostIsNotGivenItsSuccessorsProof` in `internal/keeper/lookup`.
