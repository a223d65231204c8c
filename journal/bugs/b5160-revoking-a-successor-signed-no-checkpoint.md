# B5160: `operator revoke` of a successor's key signed no checkpoint, and exited 0

Status: fixed.

**Found by** a model that tested the admin's tools.

**How it showed.** A key had taken over another's names, and written three versions. It was revoked from a backup of the admin's folder, or after an upgrade from 779d6422.
With no keeper, every version that it had signed was then in doubt.

**Cause.** The command looked for the key's owner only in the folder's record. It did not use the config that it was given, nor those in the folder, and the keepers did not know who had signed a head.

**Fix.** It takes the owner from any of those. A head also records its signer, if that is not the owner, and keepers list the heads that a key has signed. So the key's ID is enough.
A head from before release 0.2.0 has no signer, so for that a folder that never knew the key must be given its config.

**Cost.** 35 bytes in the catalog for each name that a successor has written to.

**Tests.** `TestRevokingASuccessorSignsCheckpointsThoughTheRecordLacksIt` and `TestKeepersListTheHeadsThatASuccessorHasSigned`.
