# Keepers that carry a storm

- **Problem.** In [a storm with 8,000 hosts for each worker](where-the-keepers-time-goes.md), half of a worker's calls needed a handshake, proofs fell minutes behind, and stores waited for them.
- **Options.** Use more descriptors; give each keeper's moves to its own hosts; have hosts report progress in heartbeats; poll less; let first proofs wait; hold back orders.
- **Choice.** More descriptors, with idle connections bounded by their memory. Then, as the bottleneck moved, five changes to what waits for what.
- **Figure.** At a quarter of the size: 0.05 handshakes a call, proofs 27 s behind, a store's p99 4.5 s, and healed in 1.2 times the limit. The old program had 0.3, 683 s, stores that timed out, and 1.35.
  At full size, with too few descriptors, all healed in 20m56s and no request failed, but the p99 was 8.9 s. **A worker passes 4 GiB.**

## The questions for many machines
1. At a quarter of the size, old against new: do three workers of 2 cores carry a storm of 6,000 hosts, with under 0.08 handshakes a call, proofs under 90 s behind and a store's p99 under 5 s?
2. If so, do 40,000 hosts heal in time with stores going on, on the fewest keepers that should suffice, while some seats never heal? Is any honest host robbed?

One machine cannot say. Even the quarter needs 80 cores for its hosts, or their own handshakes decide a store's time.

## The bed
Real hosts in packs, with 600 shelves each, and three members in reserve. Keepers were 60 ms from each other and from the hosts. They began with no catalog. About a minute after stores were first taken, a twentieth of the hosts froze,
while a client made 10 stores and 100 fetches a second. `cmd/drill/doc.go` has the commands, and `unmerged/counting-calls.patch` the counters. Each run was made once, and all took 743 core-hours.

These virtual machines differ in speed by up to two times, and their network's tunnel takes a sixth to a third of a busy one's processor. **They allow only 20,000 descriptors,** so the use of more was tested at a quarter of the size:
2,000 hosts for each worker, with 4 files in a group, and a quarter of its budgets, its idle memory and its garbage. The old program had 5,120 descriptors for 20,000, and the new one 16,384 for 65,536.

The limit is a grace, and then 45 s for each rebuild, with 2.7 on each host at once: 13m26s. Times are from one worker's `status`, which is up to 40 s stale. Stores in whose group a host is late by design are left out.

## A quarter of the size
In runs 1 to 3 a worker's machine had 2 cores, of which the tunnel and the hypervisor left it one. In the others it had 3, and the worker was pinned to two.

| | 1: f8d5595a | 2: descriptors | 3: and most of the rest | 4: f8d5595a | 5: all but one | 6: all |
|---|---|---|---|---|---|---|
| cores that a worker used | 1.04 | 0.98 | 1.06 | 1.36 | 1.32 | 1.33 |
| handshakes for each call | 0.25 to 0.27 | 0.035 | 0.047 | 0.30 | 0.057 | 0.053 |
| calls in a CPU-second | 1,340 | 1,880 | 1,590 | 1,360 | 1,920 | 1,990 |
| challenges a second, of 1,000 due | 310 to 580 | 490 to 680 | 360 to 710 | 540 to 580 | 1,090 to 1,160 | 1,110 to 1,130 |
| proofs were behind by at most | 907 s | 864 s | 249 s, and rising | 683 s | 113 s | 27 s |
| stores in the grace: median; p99 | 14 s; timed out | timed out | 1.6 s; 19 s | 1.9 s; 19 s | 1.0 s; 8.7 s | 0.87 s; 2.3 s |
| stores while shelves move | all timed out | all timed out | 2.8 s; 9.6 s, then waited | 253 s; 3,088 timed out | 2.4 s; 28 s | 1.2 s; 4.5 s |
| healed: half; 90%; last | 12m46s; 17m42s; 20m39s | 11m36s; 15m26s; 17m21s | ended early | 12m22s; 16m21s; 18m08s | 11m34s; 15m26s; 17m11s | 10m55s; 14m36s; 16m10s |
| a worker's peak memory, MiB | 1,012 | 1,129 | 1,164 | 1,011 | 1,173 | 1,161 |

No fetch failed. No seat was robbed in runs 1, 4, 5 and 6, and the others were not checked. In the first minute of run 1's moves the handshakes were 0.52 a call.
Run 5 still counted slow hosts' delays as its lag. In it two machines of hosts had no processor to spare, and up to 276 hosts were slow. So run 6 gave each such machine 3 cores in place of 2, **and its stores cannot be credited to that change alone.** The old program was not run on that bed.
Run 6's worst minute had a p99 of 5.4 s, and the others under 3 s. Its build lacked the fix of B5450, and the one that keeps probes out of the silent hosts' budget.

**Descriptors alone met the bar on handshakes, but stores still timed out.** We had expected them to be enough.

## What was changed, and what each gained
| change | what showed the need | gain by itself |
|---|---|---|
| Idle connections may use all descriptors, within 512 MiB, and give their buffer back. Hosts that rebuild keep theirs before others do. Polls have a budget of their own, and there is room for each own host's delay meter | Dialling was a third of run 1's profile | Runs 1 and 2: a seventh of the handshakes, 1.4 times the calls, and 3m18s of heal time |
| First proofs of hosts take only the room that routine ones leave: about a beat of work, and little in a storm | After the lost catalog each host had 50 challenges queued. Proofs were 271 s behind in the calm, and stores waited | Runs 2 and 3, with no other change at work yet: 26 to 166 s behind became 11 to 15 s, after a peak of 88 s |
| Calls to silent hosts have a budget of their own | In run 1's grace 29% of challenges took over 2 s, where 5% of the hosts were frozen | Not measured alone |
| Polls are spaced out while the run queue is long, but come in time for the end that a rebuild's pace foretells | Polls were over half of the calls, and challenges a seventh | Runs 2 and 3: from 580 to 1,190 polls a second to 400 to 610. Proofs gained nothing from that until the next change |
| A busy keeper keeps a permit for every eight hosts, where it kept 128 | At a quarter of a second each, those allowed 500 challenges a second | Not measured alone. With it and more processor, run 5 proved all that was due |
| The wait for a frozen host is not the keeper's lag. Nor is a slow host's, while the queue is quick | Half a grace after the freeze, run 3's lag leapt from 14 s to 140. Run 5's passed 90 s while it kept up | Neither came in run 6. The first hid a true lag ([B5450](bugs/b5450-a-keeper-that-was-far-behind-kept-its-work.md)) |
| A host's list of shelves grows in place, and is not copied in each beat | They were a fifth of run 3's garbage | `BenchmarkABeatOfAWorker/storm`, three runs each: 0.53 to 0.60 s and 122 MB became 0.13 to 0.15 s and 42 MB |

The fall from 35,000 moves to 10,000 in an earlier storm did not come again: at full size the median was 85,000, and the most 97,000. We still take it for [B3910](bugs/b3910-a-spent-round-reads-its-whole-queue.md).

## Options that were not built
- **Give each keeper's moves to its own hosts.** That would need no further connection. But a host chooses its key, and so its keeper, and could crowd into that keeper's groups.
- **Progress in heartbeats.** An earlier trial cut polls from 4.3 a move to 1.3, but each move took 6 to 11 s longer, and it changes the protocol.
- **Hold back orders while proofs lag.** By arithmetic, run 3 would have kept up with proofs and healed in 25 minutes. Known losses come first, and such a keeper needs more processor.

## Full size
40,000 hosts on 80 machines of 5 cores, with 8 files in a group: 8 million. Eight workers had 8 cores each, which is as many as `plan` asks for under sums. The build was run 5's.
The hosts' memory set the number of files: with 16, their machines were three quarters full before the storm. **The workers had 20,000 descriptors, and said that they needed 44,500.**

| phase | limit | half | 90% | last | why the last were last |
|---|---|---|---|---|---|
| a lost catalog: seats are back | 2m48s | 6m17s | 7m09s | 7m33s | Hosts were started over a minute, and the last joined at 6m17s; not traced |
| every file can be looked up | | | | 10m57s | Nearly all of the last 3 minutes are the drill's own pass over a million groups |
| 1,198,306 shelves have healed, from the freeze | 13m26s | 12m14s | 17m15s | 20m56s | Moves began at 5m54s. Rivals of the stuck seats held up to a quarter of the hosts' places |

That is 1.56 times the limit, **which misses the bar of 1.5.** Of 22.8 million other seats none had moved. Proofs were at most 27 s behind.

| requests that began | stores: number; median; p99; longest | fetches: median; p99 |
|---|---|---|
| in the calm | 402; 0.92 s; 3.1 s; 3.5 s | 0.12 s; 0.35 s |
| in the grace | 3,042; 0.91 s; 7.3 s; 22 s | 0.09 s; 0.35 s |
| while shelves moved | 8,983; 1.95 s; **8.9 s;** 24 s | 0.13 s; 1.0 s |

None failed. Of the calls of stores that took over 3 s, three in four were commits, which wait for 24 hosts and for etcd.

| share of a machine's cores, up to the 90% | the node | network and kernel | stolen | idle | peak resident memory |
|---|---|---|---|---|---|
| workers | 56 to 63% | 16 to 19% | 3 to 11% | 14 to 23% | **4.0 to 4.2 GiB** |
| members | 27 to 34% | 8 to 11% | 2% | 54 to 63% | 4.0 to 4.2 GiB, with mapped files |
| ten machines of hosts | | | 2 to 10% | 25 to 32% | |

A worker made 6,300 calls a second, of which 0.16 to 0.21 needed a handshake. One spent 28% of its time collecting garbage, 15% dialling and 9% on callers. By caller, moves took 22%, challenges 13% and the planner 3%.

**Seats that fit nowhere were not tested.** We gave 1,000 groups a gap larger than any host's room, but a shelf's size leaves gaps out. So hosts took the orders for their 1,200 lost seats, and the bed's slow disk then hung at the gap.
That tests another fault: seats whose every rebuild hangs. They held up no other seat for good, but by the end had 24,000 rival rebuilds between them. `--stuck` now does this on purpose.

## What stands in the way
1. **Stores' p99.** It is 3 times the calm's at best, and follows the slowest of 24 hosts: 4.5 s where the hosts had processor to spare, and 28 s where two machines of them had none. At full size they were 25 to 32% idle, and the workers short of descriptors.
2. **Memory.** A worker with 5,000 of the target's hosts passes 4 GiB, with an eighth of its files. Its catalog is about 1.3 GB of that. The further connections add 160 MiB at a quarter of the size, so about 0.6 GiB with 8,000 hosts.
3. **Processor.** A storm takes about a core for each 1,000 hosts on these machines, and the profile is flat once handshakes are gone. A host's challenges and ping in one call would nearly halve the routine calls, but that is a new message.
4. **Hosts' delay meters** opened 1,400 bare TCP connections a second to each worker. They do that to check a slow answer, so a busy keeper gets more of them.

## Simulator seeds
Seeds 9600001 to 9600300 were new. Three failed at f8d5595a, three at 47b84539, and one at 00f9a89e, which has all these changes and levelling.
That one, 9600226, failed in all three, and is the judge's B3980. The others were B2461, B5460, and 9600117, which failed only at f8d5595a and was not traced.
