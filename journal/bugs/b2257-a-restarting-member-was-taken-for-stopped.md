# B2257: `keeper remove` took a former member that was restarting for a stopped one

Status: fixed.

**Found by** `TestThreeMembersBecomeTheOneThatWasAway`, on a busy machine. It removed the only keeper that had the catalog's last writes, which the command must refuse while that runs.

**Cause.** The command asked the keeper once. A keeper starts again by itself just after `keeper members`, and refuses connections meanwhile.

**Fix.** It asks for five seconds. That costs time only while the new members have no quorum.

**Test.** `TestAFormerMemberThatIsRestartingIsNotTakenForStopped`.
