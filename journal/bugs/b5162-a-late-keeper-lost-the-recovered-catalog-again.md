# B5162: a keeper that was restored after the others lost the recovered catalog again

Status: fixed.

**Found by** a model that tested the admin's tools, by the runbook's steps for keepers that are all lost.

**How it showed.** Two of three members were restored, the admin ended the wait, and operators resumed their names. The third then had its first start with `--restored`.
Every name was unavailable again, and `status` asked for `end-wait` again.

**Cause.** The guard on the flag (B1810, B5041) looked only for a catalog that was never lost. On any other, the flag always counted a new loss.

**Fix.** If other keepers are at work on a catalog that has been counted as lost since it last started from disks, the flag changes nothing, and the keeper runs.
If all of them have restarted since that loss, it still counts a new one: see B5163.

**Cost.** None was seen.

**Test.** `TestAKeeperThatIsRestoredAfterTheRecoveryLosesNothingMore`.
