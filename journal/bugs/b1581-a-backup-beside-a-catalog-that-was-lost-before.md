# B1581: a catalog that had been lost before took no notice of versions that its backup wrote

Status: fixed.

## How it showed
Found by a model that read the fix of [B1433](b1433-a-late-host-undoes-a-recovery.md), which caused it. No release had it.

## Cause
A lost catalog counted a new loss only if it had restarted since the last. But a backup that runs beside it can write too.

## Fix
A later generation's mark is a new loss if the host had already shown this catalog its shelves.

## Tests
`TestANameThatABackupHasWrittenNeedsAResumeThoughTheCatalogWasLostBefore` in `internal/keeper/tests/witnesses`.
