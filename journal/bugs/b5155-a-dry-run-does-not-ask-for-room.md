# B5155: `put --dry-run` said "would store" of a file that the quota or the allowance would refuse

Status: fixed.

## How it showed
A model that acted as an operator saw it with the allowance, and the fix of [B5029](b5029-a-dry-run-was-not-the-plan.md) left it. With a quota of 500 kB, the dry run of a file of 600 kB succeeded, and the real run was `denied`.

## Cause
The keepers judge room when they are offered an encoded file, and a dry run offers none.

## Fix
A dry run asks for the operator's usage once, and adds up what its files would be charged, with their padding and the room that the real run keeps for its version. A part that the network has for good, or that the run has counted already, is free. A file that does not fit is `denied`.
Packs and rows are estimated, and a temporary file always counts, though the keepers may take a copy of a few minutes ago for it. So a run that only just fits can be foretold wrongly, as can one whose quota another writer uses meanwhile. docs/names.md says so.

## What it costs
A dry run needs a keeper, and under a quota it hashes each file that is not packed and looks it up.

## Tests
`TestADryRunForetellsARefusalByTheQuota` in `internal/keeper/tests/names` compares dry and real runs of eight folders, with a list, a name and a mirror. `TestAnOperatorsUsageHasItsAllowanceForTemporaryFiles` in `internal/keeper/tests/terms` does so for the allowance.
