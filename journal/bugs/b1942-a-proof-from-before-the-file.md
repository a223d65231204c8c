# B1942: `stat` gave a last proof from before the file was stored

Status: fixed.

## How it showed
A model that tested the core killed one keeper of three while small files were stored. Some slots then had a `last_proof` older than their file (P25).

## Cause
The last proof of a shelf was taken for that of each slot on it. Only the dead keeper knew of a new file's first proof.

## Fix
While a group can gain files, a host's keeper remembers which slots its last proof covered. For any other `stat` gives no `last_proof`, and a bound in `proved_after`.

## Tests
`TestStatGivesNoLastProofFromBeforeTheFileWasStored` in `internal/keeper/tests/reads`. Without the fix it failed in two runs of three, since either keeper may take the store.
