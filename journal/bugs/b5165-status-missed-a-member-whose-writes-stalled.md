# B5165: `status` did not warn of a member that got heartbeats and no writes

Status: fixed.

**Found by** a model that tried to break the fix of B5040.

**How it showed.** Packets of over 1,400 bytes to one follower were dropped. `status` had no warning, though the other follower's death then stopped all writes.

**Cause.** Etcd has two streams from each member, and a byte on either counted as hearing it. The one with the small heartbeats stayed alive.

**Fix.** Each stream has its own time, and a member is unheard if either is silent.

**Cost.** None was seen.

**Test.** `TestAMemberThatGetsHeartbeatsAndNoWritesSaysSo`.
