# B1524: `verify --timeout` exited 4 for a readable file while one holder was paused

Status: fixed.

## How it showed
A model that tested the core saw it in six runs of six (P147).

## Cause
A silent host was waited for twice 30 seconds. A shorter timeout left no time to read the file, which a verdict needs.

## Fix
The wait for one answer ends after half of the time that is left, if other hosts have proved k slots of each of its files.

## Cost
A host that needs over half of the timeout counts as silent, so such a run exits 1 and not 0.

## Tests
`TestOneSilentHolderLeavesTimeToVerifyAFile` in `internal/keeper/tests/names`.
