# B1621: a sound host is replaced if no keeper can reach it for long

Status: open. Effect: repair.

## How it showed
Found by a model that reviewed the judges, as the cost of [B730](b730-hosts-that-answer-only-probers.md)'s fix. Keepers that are all cut off from many hosts move those hosts' seats after 21 minutes, though a keeper's own trouble is to count against nobody (P33).
A model that tested that fix cut the keepers off from 9 or 11 hosts of 12, on real processes, for 0.9 to 4 deadlines. Of 72 slots, 23 to 32 moved, and none was lost. None moved in 0.57 deadlines, or at 779d6422.
The handovers after a long cut raise the warning of a surge of drops, as after any large return.

The host has no offence recorded, and keeps each shelf until it has challenged a successor.

## Why it is no limit
It was called one, since keepers see the same whether their network is broken, or those hosts have deleted their slots and answer only other hosts' pings. In the second case P4 wants the slots rebuilt.
A second model found that they see the same only because a prober is asked for nothing but a ping. It could carry a challenge as well. A proof is checked against the file's root, so a prober cannot forge one, and a host without its slot cannot give one.
Whether such a host serves readers could be asked of its group's other hosts, as `audit/probers.go` does already.

Where no host in the keepers' reach can reach it either, a host cannot be told from a dead one, and must be replaced.

## What was tried
In [the attempt](../unmerged/b1621-attempt.patch), a host that has reached the silent one relays its keeper's pings and challenges, as keepers do for each other. The host of the expected failure then kept its seat for two hours.
But with two keepers cut off from most hosts, an honest host got offences for stalls and failed reads. In another run one was still gone a deadline after the cut. A read must be direct to count, since a relay can hold it up.
To excuse those reads would let a host that serves no reader keep its seats for good. So it was not kept.

## Tests
In `internal/keeper/tests/members`, `TestAHostThatOnlyOtherHostsCanReachKeepsItsSeat` is expected to fail. `TestKeepersThatAreCutOffFromMostHostsForHoursBanNobodyAndLoseNothing` shows that nothing worse happens.
