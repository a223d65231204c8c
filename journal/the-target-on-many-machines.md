# The target's counts on many machines

## The questions
One machine of 32 cores holds 40,000 empty hosts, or a made-up catalog of a million groups, but not both, and not 32 keepers of 4 cores beside them. So these were open:

1. Do 40,000 hosts that start at once all join within five minutes, when the keepers have the processors that the target gives them?
2. Does etcd feed 32 mirrors through a lost catalog of 24 million seats, and is it whole again in ten minutes, with no needless move?
3. Does it feed them through 1.2 million moves? Does a keeper stay under 4 GiB while 2,000 hosts freeze?
4. With a keeper dead too, and operators at work, does all heal, with no honest host robbed?

One swarm answers all four: real hosts with 600 small shelves each, whose keepers begin with no catalog (`drill scale pack`).
A thousand such hosts need about four cores, so that takes 40 machines besides the keepers'. A run at an eighth of the size comes first.

## The runs
32 keepers had 4 cores each, three of them members. 40 machines of 5 cores had 1,000 hosts each, on one address. All were EPYC virtual machines, whose tunnels took most of a core from a busy keeper.
The network was closed, with the lane code and the default deadline: 999,600 groups and 23,990,400 seats. Every host asked about its trash in each grace. It all took 506 core-hours.

**What it leaves out.** A group had one file of 256 bytes, and not 60 large ones. Links had no cap or delay, and a rebuild slept for 45 s on average.
That sleep cannot be interrupted, so it may have held up orders. In the storms the hosts' machines had no processor to spare, and in runs 2 and 3 two swarms shared the farm for a while.

| | run 1: the first fixes | run 2: b889640c | run 3: 21e0bee5 | bar |
|---|---|---|---|---|
| all hosts are good, with no catalog to bring back | | | 60 s | 5 min |
| the same, while they bring one back | under 5m25s | 7m16s | 5m14s | |
| the catalog is whole | 9m45s | 12 min; all but 56 seats at 10m35s | all but 5 seats at 11m05s | 10 min |
| most moves under way meanwhile | 0 | 37 | 1, and no seat moved | 0 |
| keepers that lost their sessions | about 16 | 0 | 0 | |
| peak memory meanwhile, GiB | 3.9 | 3.1 | 3.1 | |
| **the storm:** most moves at once | 716,000 | 99,000 | not run | |
| most honest hosts shown as silent or slow | 36,600 | 6,900 | | |
| peak memory, GiB | 5.4 | 3.4 | | 4 |
| healed | a tenth after 11 minutes; ended | all but 5 shelves at 22m15s; 1 left at 23m30s, when it was ended | | 30 min |
| seats taken from honest hosts | 0 by then | **783** | | 0 |

Times are from one keeper's `status`, which was up to a minute stale under this load.

**The answers.** The hosts join. Etcd feeds 32 mirrors through 1.2 million moves with ease: it was asked for under 2,000 writes a second. A lost catalog takes all of the 8,000 or so that it can do,
and one member then falls over ten seconds behind. That caused [B1010](bugs/b1010-renewals-fail-behind-a-busy-leader.md), [B1016](bugs/b1016-a-keeper-behind-never-enrolled.md) and
[B1017](bugs/b1017-claims-were-dropped-when-etcd-was-slow.md), and its keepers write their seats last. Run 1 was the quickest, and why is not known. So ten minutes is missed by about one.
The storm heals since [B1015](bugs/b1015-every-keeper-ordered-every-host.md), but slow hosts were robbed ([B1019](bugs/b1019-slow-hosts-robbed-in-the-targets-storm.md)), and 225,000 moves failed and were made again.
No storm with 16 keepers was run. With 31, all 380 hosts that took 7 s were at times shown as silent.

## Joins
An abrupt start of 40,000 hosts cannot be judged on four cores, since their pings alone need more. So 8,000 hosts had three cores, and eight keepers shared one. Each row is one run of 200 s, on a busy machine.

| | good hosts | keepers' time in handshakes |
|---|---|---|
| before | 3,336 | 42% |
| callers that have hung up are passed over; a host joins at its own keeper, and measures its link after that | 7,193 | |
| the same, but the listener always paces its handshakes: rejected | 5,532 | |
| without that pacing; a join that waits for etcd is answered `busy`, and the losers of a race to enrol back off | 7,984 | 5 to 8% |
| counts of the hosts are spaced out on a starved keeper | all, in 148 s | 9% |
| a keeper that keeps losing that race sends all new hosts on, as in run 3: rejected | 5,454 at 165 s | 25% |
| it sends on only the hosts that have waited for it: kept | 7,975 at 170 s | 14% |

The guess had been that pings to silent hosts kept the collapse going. A profile showed handshakes with callers that had long left.
`busy` did harm on real machines, where it kept hosts at keepers that could not enrol them (B1016). The last row is a compromise between the two beds, and has not run on the large one.
With 16,000 hosts and their keepers on the same four cores, no build converged: 300 were good before, and 1,000 to 2,000 after. The packs themselves starve there.

## What still follows the size of the swarm
| for one keeper, at the target | before | now |
|---|---|---|
| a count of the hosts | 300 ms | 75 ms: 3.5% of a core, or 7% in the storm |
| gossip | | 1.4% of a core |
| a look-up of a file that is short of slots, in a storm | 35 ms | nothing: the count lists the rebuilds |
| a draw for a new group that too few older hosts can fill | 2 s | one pass over the hosts |
| a walk of 700,000 records, as `status` makes in a storm; by a benchmark of the loop | 640 to 860 ms | 230 to 270 ms |
| the planner's rounds, in the storm | | 38% of a core |

The count and gossip were made cheap, and not proportional to change. Every host's status changes in every beat, so that would need keepers that know only their own hosts.
At these prices it is not worth it below [several times the target](ten-times-the-target.md).

**`drill scale growth` did not run to its end here;** it did [later](a-keepers-calls-at-the-target.md), as the same swarm was run again. Its first try had four busy cores and a deadline of 3 minutes. The quarter, with 160 hosts, finished.
With 640, nearly all hosts became slow or silent once the moves began, and a third had healed after 1.6 deadlines, when it was stopped.
Those cores were probably too few, since the timers ran ten times as fast. That was not checked.
