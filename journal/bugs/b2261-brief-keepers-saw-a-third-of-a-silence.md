# B2261: a host that has lost its power is not repaired while its keeper changes every half minute

Status: partly fixed. Effect: repair.

**Found by** seed 123 of the simulator, once other changes had shifted its schedule. The repair took 30 minutes 24 seconds (P4). Four schedules took 28 to 43 minutes, and 18 to 29 at 9766875c.

**Cause.** Each restart passed the host between two keepers. Each of them saved about ten seconds of silence, and the time in between did not count, so a grace took half an hour.

**Fix.** A keeper that goes on with a saved silence also counts the break since it was saved. That is under 75 s, and was already taken to hide no return. The host must still miss a ping and a probe.
The four schedules then took 7 to 16 minutes.

**Cost.** The break is measured by the wall clock. From the second change of keeper in one outage, a keeper whose clock is ahead by under 75 s shortens the grace by as much: see [B2051](b2051-two-silences-are-taken-for-one.md).

**Test.** Seed 123, which CI runs.

## What is left
A second model tried it on real processes. At a deadline of 120 s a killed host was repaired in 29 s, against 92 s in 0.1.0. But a silence counts only once a ping has failed, which takes up to 30 s if the host sends no resets. 0.1.0 has that too.
Expected failure: `TestBriefKeepersGiveUpOnAHostThatSendsNoResets`.

It also showed the cost: with two restarts, and a clock that gained 55 s at the second, a host that was back after 294 s lost its seat. The fix stays, since a late repair is worse than a needless one.

## Why the rest may be a limit
A keeper that lives for under half a minute gets neither an answer nor a refusal from a host with no power, nor from one that answers after 30 s. Its probers report to it, and so cannot wait for longer than it lives.
To count such waits would replace every slow host under such keepers (P8), and not to count them leaves the dead one (P4). Only a prober that kept its finding for the next keeper could tell, and that is a new feature.
One keeper that stays for a minute ends it, and `status` warns of keepers that keep restarting.

A model that tried to break this argument, by reading, found it overstated. A slow host's kernel completes the TCP handshake, and a host with no power does not. So a keeper could count a dial that had no answer in its whole life, if probers miss the host too.
Only hosts whose round trip is longer than such a life would stay in doubt. That has not been built, and the bug stays open.
