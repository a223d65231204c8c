# B1431: `ls` left names out after a brief rollback

Status: fixed.

## How it showed
Found by a model that tested names.

## Cause
The list asked the shelves only in a lost catalog, and what a read found there was not written down.

## Fix
The list asks after any start from disks, which costs one reading of the packing lists. A found version is saved in the head, and `status` warns.

## Tests
`TestANameThatABriefRollbackForgotIsListedAndRemembered` in `internal/keeper/tests/names`.
