# B3710: a temporary slot passed `verify --proofs-only` for a permanent one

Status: fixed.

## How it showed
[In the keeper's test rig](../trying-to-end-a-permanent-file.md). A file of 1,000 bytes was stored only for a term. A keeper answered a lookup with that copy's place and the permanent entry.
All slots were proved, and with no stripe to read the file passed (P144, P394). With a stripe it failed.

## Cause
An operator's challenge names only offsets. Twins have the same cells, and a file this small has only one to ask for. Stores and handovers compare entries, and this did not.

## Fix
A host tells an operator which of the proved slots have a term (`api.Answer.Temporary`). `verify` counts none of those for a permanent entry.

## Cost
A few bytes for each temporary slot that is verified.

## Tests
`TestAKeeperCannotPassATemporaryCopyOffAsPermanent` in `internal/keeper/tests/terms` fails without the fix.
