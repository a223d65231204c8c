# Bounding how long lying rebuilders can delay a repair

- **Problem.** Hosts that falsely reported progress, or claimed to be busy, kept lost seats empty past the deadline. Each earlier fix had
  covered one such lie.
- **Options.** Check progress by proofs; shorten the wait; or ignore all claims, and start more hosts as time passes.
- **Choice.** Ignore the claims. A rebuild has a *turn*, a time that follows from the shelf's size, and the number of hosts tried doubles
  with each turn.
- **Figure.** In the planner's tests, 30 liars delay a seat by at most seven turns, or 10½ minutes for a small shelf.
- **Since then.** [One clock for a seat](bugs/b31-seat-stays-empty.md) decides when more hosts begin. A turn now decides only blame.
  [Checked progress](checked-progress.md), which this entry rejects, now puts that clock's steps off.

## How we knew
| seed | what happened |
|---|---|
| 100231 at f0f747d | rebuilders that never finish took a lost seat in turn, for 15 minutes each |
| 96 at eff7e2f | exactly n hosts were honest, and one had lost its disk. Its seats were offered to liars for over half an hour, we infer because a holder rebuilt in place only when no other host existed |
| 1088 at 63a4844 | we had read this as a new host that was drawn again and again. It was the *holder*, asked to repair in place a partial file (one that hosts added to the list, and that not every seat has proved), for which no other host may be asked |
| 127 and 130 at f0f747d, with four groups of colluding hosts, `brink`, `host-empty-disk` and two more faults | a lost seat was not filled for 37 and 31 minutes. The other 54 seeds that we ran with those faults passed |

The simulator meets this seldom, as a colluding group has four members or so. The planner's `liars_test.go` meets it at once. It has seven
lies, four kinds of honest host that the planner would choose last (slow, badly placed, in need of a handover, or the holder), and 1, 4 or
30 liars. The old planner failed 66 of those 84 cases.

## Options
| option | |
|---|---|
| check the progress by a challenge | A liar can do the work, as slowly as we allow. And no part of a slot can be proved until it is whole, so a shelf of one large file shows nothing. Against the worst liar a proof says no more than the size does |
| a shorter wait, and then the next host | m liars cost m waits, and a slow honest host never finishes |
| shorten the turn as the deadline nears | After an outage every loss is near its deadline, and all would start many hosts at once |
| one more host in each turn | m liars cost m turns. Kept for a storm, where more would take links from other shelves |
| **as many more as have failed or are late** | m liars cost about log2(m) turns. Nothing is thrown away, so a slow host can still win |

Only the last two were built. The others were rejected by reasoning.

## The rule
A turn is the time allowed for a move (a twentieth of the deadline), or the shelf's traffic at a twelfth of a typical link if that is
longer: 90 s for a small shelf, and 8 minutes for the largest usual one.
- A move that has had its turn goes on, but no longer keeps another from starting. It is given up after ten turns.
- A lost seat that has waited a turn takes the best host that is idle, and no longer waits for a better one that says it is busy. Hosts that
  have failed it come last, after hosts that are worse placed, hosts that must first hand over a stray, and the seat's own holder. A poor
  placement can be corrected later, and a lost file cannot.
- A shelf that is still on its holder's disk waits two graces first.

That replaced seven mechanisms: the keeper's timeout for a rebuild, its watch on the bytes reported, the extra time for a half-made shelf,
the second host beside a late rebuild, the count of a holder's failures, the special handling of a stalled in-place repair, and the rule
that a worse host is taken after four failures.

**Doubling is wrong on a group's last k sources.** If one of them is slow, every rebuild is late through no fault of its host. The first
rebuild would get a half, a quarter and an eighth of that link in successive turns, and never finish. With one more host a turn it would
finish, but in a time that is exponential in what it needed. So there the first has its ten turns, and one other runs beside it, which is
given up after one. Liars then cost a turn each.

**Where no acknowledged slot is at stake,** as for a partial file or a host that is leaving, a host that has held a move without finishing
it is not asked again for four hours. Otherwise it would always have a move in progress, and the swarm would never settle.

## A file that cannot be rebuilt
In seed 3 at 2e2ccd5 every seat that lacked a lost file was ordered to repair it in place once a grace, up to 34 times by the end of the
run. Such an order was the only way to learn that the file had come back.

| option | |
|---|---|
| back off to a day | a file whose hosts return has exactly k slots, and would wait longest |
| try again when the sources change | a disk that works again is no change that a keeper sees, and each futile move makes one |
| go by the record, which says who lacks the slot | it names earlier holders as sources, and does not know what they have |
| **the keeper tries to read the file, twice in a grace** | one read for the group instead of an order for each seat, and no write to the catalog |

The keeper reads up to 16 of the group's lost files. In a test of one group, two deadlines had 22 orders before and have none now. The
endless orders had one use: they also put right any new damage on those shelves. That damage is now a loss, as on any other shelf.

A lying holder could still keep such a group from settling, by failing each in-place repair or by saying for ever that it was still working
on one (seed 100226 at f0f747d). After such a failure the keeper now withholds the order too. And `shelves_moving` no longer goes by hosts'
claims: it is the sum of the moves that keepers are following.

## Slow hosts in storms
We had suspected that a slow host loses sound shelves in a storm of large files, and had given its challenges extra time, but had never
reproduced the loss. We ran real nodes on the simulator's network over 240 times: a deadline of 3 minutes, files of 3 MiB, links of 1.6
Mbit/s, one host 4 to 100 times slower, and two or three hosts killed. For the last two rows we gave its link a queue of 192 KiB, since the
simulator's has no limit.

| the slow host | without the allowances for challenges and probes | with them |
|---|---|---|
| knows its limit, and has a fifth to an eightieth of the link | no shelf lost. It sends proofs first | the same |
| has a hundredth | lost shelves in two runs of four, one through failed probes | in none of four, which is too few to tell |
| does not know, and its link queues up to 15 s | no shelf lost | the same |
| does not know, and its link queues for longer | **often declared gone,** and its shelves moved | **the same** |

So a full link never made a challenge stall. It made the host silent first: a ping on a new connection passes the queue twice, which is then
over the grace of 30 s. That is not fixed. At the default deadline it would take a queue of 30 s, which is when a handshake is given up.

The extra time does matter where proofs wait and pings do not, as behind a disk. A test of the keeper has real rebuilds read from such a
host, whose proofs wait for up to two graces meanwhile. It kept its shelf in 260 runs of 260, and in none of 20 without the allowance. That
wait is the test's own doing: simulated disks take no time.

## Heal time
`drill storm` on four cores of a busy machine, one run each, as shares of the deadline. No honest host lost a shelf in any.

| | before | after |
|---|---|---|
| the default storm, seeds 1 and 2 | 0.38, 0.34 | 0.35, 0.36 |
| with no limits given, seed 3 | 0.60 | 0.50 |
| 50 hosts, a tenth slow, twice the weight, files of 1 MiB, and a fifth lost at once | 2.19 | 1.86 |

We had feared that second hosts would slow a storm, and the first fix had none there. These runs do not show that, and are too few to show a
gain.

## What is left
- A turn of a large shelf is long, and a loss may be found late. Three turns of 8 minutes after the grace reach only eight hosts.
- Liars that hold enough shelves can keep the swarm in a storm, and then cost a turn each.
- The [limit of two rebuilds](whose-failure-a-move-is.md) on a group's last k sources is for each group. One very slow host among the last k
  of many groups is read by all of them, and their rebuilds give up on it one after another: three such groups took 4 to 9 minutes, and 5 to
  11 before, where its link needed 2½.
- A slow source's allowance ends once the group has enough quick ones, though a rebuild that was ordered earlier may still be reading from it.
