# B5163: a true `--restored` was ignored on a catalog that had been lost before

Status: fixed.

**Found by** a model that tried to break the fix of B5162, which had caused it. No release had it.

**How it showed.** A catalog had been lost, and had recovered. Keepers and hosts were later put back from a backup, and ran for a grace with no flag.
The admin then restarted each keeper with `--restored`. All dropped the flag, and `ls` went on giving an old version as the latest.

**Cause.** The flag was dropped on any lost catalog that had the admin's word. That word resumes by itself after a restart, so the loss could be one from before the backup.

**Fix.** The flag is dropped only if a loss has been counted since the catalog last started from disks. On any other lost catalog it is recorded, as it was before B5162.

**Cost.** A late keeper's needless flag costs another resume if all the others have restarted since the recovery.

**Test.** `TestARestoreCountsOnACatalogThatHasRestartedSinceItsLoss`.
