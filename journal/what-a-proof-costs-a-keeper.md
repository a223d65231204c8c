# What a proof costs a keeper, and what more keepers add

- **Problem.** A keeper checked 87,000 proofs a CPU-second, against a bar of 100,000. Eight keepers that were short of processor kept losing
  their sessions in etcd, and overloading each other.
- **Options.** Hash faster, or copy less. Under overload, ease the benchmark (our mistake), or shed work until the lease renews.
- **Choice.** Proofs are checked in the buffer that received them. An overloaded keeper sheds challenges, handshakes and inventories, and
  keeps its lease and its pings.
- **Figure.** One keeper checks 107,500 proofs a CPU-second. Eight starved keepers keep their sessions and check 5.5 to 7.4 times as many as
  one, so the bar of 7 is still missed.

## One keeper
`drill scale proofs` gave 87,000 a CPU-second against a bar of 100,000, and we blamed hashing. A profile gave hashing 26%. Copying
each proof out of its message took 10%, and collecting those copies 9%. At the target that would be worse, as each collection walks
a million records. So proofs are now checked in the buffer that received them, and only inside a callback: a proof that was read
after its buffer had gone to another call would ban an honest host.

Builds side by side on a busy machine, each with 24 hosts, where a keeper's fixed costs weigh more:

| | per CPU-second, in two runs |
|---|---|
| before | 61,200 and 52,600 |
| shorter proofs, without the other slots' roots, which was done to spare hosts' links | 67,800 and 58,800 |
| and checked in place (bffb504) | 77,900 and 67,200 |

With the usual 48 hosts, the first build and the last in turn, three times each:

| | before | now |
|---|---|---|
| the shared Xeon | 82,400 to 82,900 | 107,500 to 107,700 |
| a slower machine of 8 cores, with no other work | 49,900 to 54,600 | 66,500 to 70,000 |

Hashing sixteen proofs side by side in one vector was not tried then. It needs assembly of our own, which [came later](shorter-proofs.md#the-processor).

## Eight keepers
We used to report that eight keepers do 7.8 times the work of one. That figure was eight times a ratio of costs per proof, at light load.
Keepers that shared no work at all would have met it. A fair figure must count proofs a second from keepers that have no time to spare. But
a host makes a proof at six times the cost of checking it, so eight whole cores of keepers need fifty cores of hosts. `drill scale keepers`
therefore pauses each keeper whenever it has had its share of a core, and fails unless every one used 95% of that.

| try | outcome |
|---|---|
| shelves of 60 files, a deadline of one minute, 7% of a core | one keeper was fine. Of eight, three had a session |
| I blamed etcd, which ran in a starved keeper, and moved it out (9fa24f7) | the same |
| shelves of 256 files, a deadline of 10 minutes, 4% of a core (cd65e77) | 8.2, 6.8 and 7.3 times one keeper, in three runs on a busy machine |

The third try was a mistake. It eased the drill until the keepers passed, and left them as they were. The first settings are back,
with hosts that probe their links' delay again. The drill now counts every lease that etcd grants, where it had looked at two moments, and
fails if load costs a keeper its session. Then it pauses all keepers for two leases, and fails unless they recover from that on the same share.

## Overloaded keepers overloaded each other
With the first settings, each of eight keepers lost 6 to 9 sessions in under a minute. We had blamed the reassignment of a lapsed keeper's
hosts. A line in the log every second, and profiles, showed three causes, of which that is only the last.

1. **A lone keeper's session lapsed too,** 7 times in one run and 3 in another, with hardly a handshake. The old drill passed it, as it had
   a session whenever it was asked. Its limit on challenges in flight never fell below 128, so 200 to 450 goroutines waited to run, and a
   renewal goes to the back of that queue many times. A session of 3 s at 7% is a fifth of a second of work.
2. **A keeper without a session pings nobody,** so after four beats its hosts join again, and try every keeper in turn. Handshakes took 35% of
   the CPU, and the larger part was not the keeper's own: 21% for callers, and 14% for its calls.
3. **A lapsed keeper's hosts went to the other keepers,** up to 310 each instead of 72, and each of those keepers made first contact with
   128 hosts in one tick.

The rules for sessions did not change. A keeper counts as *starved* when a quarter of its lease has gone by without a renewal **and** its
run queue is long. A late renewal alone happens in any etcd election, and a long queue alone in any busy moment. A starved keeper's limit on
challenges in flight falls to 8, and grows back by an eighth in each tick without overload. The limits on first contacts, inventories and
routine probes shrink in proportion, and until the limit is back an overloaded keeper accepts 50 callers a second. Pings and the timing of
silent hosts go on. The challenges that wait count as the keeper's lag, so it reports that and delays stores.

| try | outcome |
|---|---|
| the limit halves at each starved tick; callers are slowed only then | of eight paused keepers, all lapsed once more: a new session is on time, so it let the whole backlog in. (The drill did not yet hold every keeper to its share) |
| callers are slowed until the limit is back | a lapse 20 s in, when all of a keeper's hosts were due a routine probe at once, each with a handshake |
| routine probes and inventories shrink too | two runs passed, one of them also skipping the pings of starved ticks. That was dropped: such a keeper could hold its session and watch nobody |
| the same (39b1651), in three short runs | when the pauses began, as little as 14, 547 and 716 ms of a lease were left, and one session was lost |
| starved after a quarter of the lease, not a third; straight to 8 (4208809), in turn with those | 1,256, 1,382 and over 1,500 ms were left. In three full runs: 5.6 times one keeper; 4.0, with one relapse after the pause; and **a failure**, when a lone keeper was starved in its first burst of work |
| a keeper starts with a limit of 16 (bad84d9) | below |

| seed | sessions lost to load; again after the pause | proofs a second: one keeper, eight | times | lag of eight |
|---|---|---|---|---|
| 1 | 0; 0 | 7,400, 38,600 | **5.2** | 6.6 s |
| 2 | 0; 0 | 7,300, 44,200 | **6.0** | 5.7 s |
| 3 | 0; 0 | 8,400, 39,200 | **4.7** | 5.5 s |

These had 10 cores of a machine under a load of 40 to 70, and seed 1's lone keeper shared them with the tests.

**So the keepers stayed up, and the bar of 7 was missed.** A keeper that is one of eight checks 69,000 to 79,000 proofs in a CPU-second, and
a lone one 104,000 to 120,000. I guessed that the cause was work that grows with the swarm, and by the profile below that explains about
half of the difference. Shedding has a price too, it seems: the lone keeper that kept lapsing checked 9,600 a second, in one run.

A reviewing model found a flaw in this. One late renewal cut the limit to 8, and one stalling host then took all 8 places. For as long as other
work kept the keeper overloaded, no other host was challenged, and the stall was never judged. The limit now grows whenever no place has
come free for a beat, even under overload (e0b2d0f).

With that change it failed again. At 6ad18af, on 16 cores, seeds 1 and 2 lost no session and gave 4.2 and 5.8 times. Seed 3 bore its load,
but half a minute or more after the pause only five of its eight keepers had a session. Its logs were not kept, and we suspected the growing
limit.

## What a keeper cannot shed
That failure would not come back on a quicker machine, so we made the machine slow: a share of 4% or 5% failed in three runs of four. We
found nothing wrong with the limit, which was at 8 or 9 in the lapse that we traced. A profile, and a line in the log at each tick, showed
this instead.

| of a keeper's processor, at 7% | alone | one of eight |
|---|---|---|
| challenges | 58% | 38% |
| pings | 10% | 11% |
| callers, many of them bare connections from hosts that were measuring their links' delay | 7% | 8% |
| counting all hosts, gossip, and the overview | 1% | 11% |
| routine probes, whose readers need a handshake in a larger swarm | 1% | 3% |
| being stopped and started by the drill, in the kernel | 3% | 8% |

So three fifths of the share went on work that was never shed, and on a machine two thirds as fast that is nearly all of it. Three kinds of
work grew with the delay, or ignored it.

- **The keeper hung up on etcd,** about every 10 s, because the 600 ms timeout of a health check had passed while the keeper itself was not
  running. That failed the renewals under way. We had thought that a longer timeout must slow every failover. But a timeout can be counted
  in the times that the process gets to run (now in `internal/system/cpu`), and an idle keeper gets those without delay.
- **The slower the keeper was, the more hosts called it.** A host checks a slow answer to a delay probe by opening a bare connection. A host
  that so finds no queue on its link now leaves that keeper alone for twenty times the delay, up to 10 s. The price is that a raise of the
  host's rate can go unwatched for so long.
- **The keeper recounted 576 hosts four times a second.** A keeper that has been starved within a grace now counts, and gossips, every two beats.

With those, 4% and 5% passed, and hang-ups in a run fell from 80 to 8. So we undid the last easing, and put etcd back in a starved keeper.
That passed. With *three* starved members it did not:

| three members, at 7% | sessions lost to load, in two runs | |
|---|---|---|
| as above | 11 and 3 | |
| a keeper stays starved until a renewal comes, whatever its run queue | 1 and 5 | a keeper that is frozen has a short queue |
| and starts no challenge meanwhile | 0 and 0 | the idlest left 10% and 16% of its share unused. A flood of other work could have stopped its proofs for good |
| **and starts eight in a beat that has had none** | 0 and 0 | the idlest left 3% and 6%, and the drill refuses a ratio past 5% |

With one member, a run of the last row lost one more session while it settled after the pause.

The two middle rows were not committed, as each is the last row without a line or two of code. With a limit of eight a keeper still used all
the processor that it was given, and each of a renewal's hops between members waited for the next time slice.

Two bugs came of this. With the hosts counted less often, their order changed less often, and four of 576 never had their turn for an
inventory before the recovery scan gave up on them. Hosts now go in the order of their last inventories. (We first ordered them by when the
next inventory is due, but a host can choose that.) And a keeper with no session stays starved, so it went on slowing callers although its
processor was idle, and among those callers was the etcd member that its quorum lacked. A second model found that one, and the flaw in the
order.

Whole runs since then. None lost a session to load, or again after the pause:

| commit | members; share | proofs a second: one keeper, eight | times |
|---|---|---|---|
| 0cc0aef | one; 7% | 8,600, 61,100 | 7.1 |
| | | 10,100, 55,600 | **5.5** |
| | | 8,100, 54,000 | **6.7** |
| 145e9b2, beside other drills | | 7,700, 57,200 | 7.4 |
| 500655c | three; 7% | 9,400, 61,700 | **6.5** |
| | none; 4% | 4,700, 20,800 | **4.4** |

**The bar of 7 is met in two runs of four, so it is still missed.** Eight keepers check 54,000 to 61,000, where the old build gave 49,000
and 50,000 on this machine. But the ratio looks better than it is: the lone keeper now carries etcd, and its figure varies by a quarter.
Against the 10,000 to 10,400 that it checked without etcd, eight give 5.2 to 6.1 times. We tried a share of 25%, where fixed costs weigh
less, but 72 hosts could not keep one keeper that busy.

**Where it still fails:** at 3% of a core, where load cost 3 sessions both before the stop on challenges and after it, and at 5% with three
members, where it cost 23 and then 9. Pings are never shed, and there we take them, with etcd, to be most of the share. A session of 3 s at
5% is 0.15 s of work. At the default deadline, on a whole core, it is 90 s.

## Delay probes
A host that has no `--link` asks a keeper the time twice a second while it moves 20 kB/s or more. At the target its proofs alone are more
than that, so a keeper would answer 2,500 such calls a second beside its 625 challenges. `drill scale proofs` has one such call for every
three challenges, and `drill scale keepers` has them too. This is arithmetic; we have not measured it.
