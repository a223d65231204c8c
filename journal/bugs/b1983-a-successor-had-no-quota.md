# B1983: `operator add --names-of` gave the new key no quota

Status: fixed.

## How it showed
A model that tested the admin's commands left it as a lead. The guide's command for a lost key turned an operator with a quota into one with none.

## Fix
Without `--quota`, the new key gets the quota that the folder made the earlier one with. The command asks no keeper, so a later `operator quota` does not carry over, and the new key's count starts at zero.

## Tests
`TestASuccessorHasItsPredecessorsQuotaUnlessGivenOne` in `app/cli`.
