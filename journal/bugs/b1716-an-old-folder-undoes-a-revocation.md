# B1716: an old copy of the admin's folder could bring back a revoked invitation

Status: fixed.

## How it showed
A model that reviewed the known limits read it in the code (P72). It takes `--offline`, and enough changes for the old copy to sign a higher number.

## Cause
A node went by the revocations of the newest set alone. At first keepers only refused the announcement of a set that lacked one, and still adopted it from their settings or from another node.

## Fix
An invitation stays revoked once any set has revoked it (`identity/overruled.go`). Keepers and hosts save the older sets that show this, and keepers get them from each other and from hosts.
Clients and `host status` get them from keepers; a model that tested the fix found that they did not.
The admin's commands then call the folder old, until `keeper announce --overrule` has signed a set with every revocation.
To refuse the later set was rejected: an admin who had lost the newer folder and every keeper could never give hosts a set again.

## Cost
Hellos, gossip and a host's saved state have one more field, which is empty unless this has happened.

## Tests
`TestAnAnnouncedSetUndoesNoRevocation` and `TestASetInAKeepersSettingsUndoesNoRevocation` in `keeper/tests/keys`, and `TestAnOlderCopyLearnsOfTheRevocationThatItsLaterSetLacks` in `app/cli`.
