# B1716: an old copy of the admin's folder can bring back a revoked invitation

Status: partly fixed. Effect: requests.

## How it showed
A model that reviewed the known limits read it in the code (P72). It takes `--offline`, and enough changes for the old copy to sign a higher number.

## Fix
A keeper refuses the announcement of such a set. `keeper announce --overrule` then signs one that keeps the revocation.

## What is left
A node still adopts such a set from its settings, or from another node. If all nodes refused it, an admin who had lost the newer folder and every keeper could never give hosts a set again.

## Tests
`TestAnAnnouncedSetUndoesNoRevocation` in `keeper`. `TestASetInAKeepersSettingsUndoesNoRevocation` is expected to fail.

## Known issue
After using `--offline` with a copy that may be old, revoke again any invitation that a newer copy revoked.
