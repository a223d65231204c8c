# B2261: while the only member restarted every half minute, a dead host was repaired late

Status: fixed.

**Found by** seed 123 of the simulator, once other changes had shifted its schedule. The repair took 30 minutes 24 seconds (P4). Four schedules took 28 to 43 minutes, and 18 to 29 at 9766875c.

**Cause.** Each restart passed the host between two keepers. Each of them saved about ten seconds of silence, and the time in between did not count, so a grace took half an hour.

**Fix.** A keeper that goes on with a saved silence also counts the break since it was saved. That is under 75 s, and was already taken to hide no return. The host must still miss a ping and a probe.
The four schedules then took 7 to 16 minutes.

**Cost.** The break is measured by the wall clock. From the second change of keeper in one outage, a keeper whose clock is ahead by under 75 s shortens the grace by as much: see [B2051](b2051-two-silences-are-taken-for-one.md).

**Test.** Seed 123, which CI runs.
