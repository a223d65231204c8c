# Where the keepers' time goes

## The question for many machines
Do stores keep a p99 under 2 s in a storm, among prompt hosts, when each worker has 8,000 hosts and calls more hosts than it can keep connections to?
On the way: how long does a lost catalog take when groups have real lists, and where does that time go?

One machine cannot say. A host with 600 shelves of 32 files takes 30 MB, so 24,000 take 720 GB. And in a storm on four cores the hosts' own rebuilds
took all the processor, which made the median store 3.4 s whatever the keepers did.

**The answer is no.** The p99 was 12 s, and after three minutes the workers were so far behind on proofs that stores waited for minutes. Etcd is no longer the cause: the workers' handshakes are.
With those and the planner mended, [the answer is still no](#the-question-again), though stores no longer waited for minutes.

## The runs
Three members of 4 cores, three workers of 8, one client, and 24,000 real hosts with 600 shelves each on 80 machines of 6 cores, so that hosts had processor to spare. Keepers were 60 ms from each other and from the hosts.
All were EPYC virtual machines, whose network took a fifth of a busy worker's machine. The hypervisor stole 4 to 10% of a typical machine's time, and up to 57% of one's. Each run was made once, and both took 400 core-hours.
`cmd/drill/doc.go` has the commands. The shares below are from its profiler's counters, and the times from one worker's `status`, which was up to 40 s stale.

- **Run 1,** at 5a8b95f0, had 32 files in a group: 19 million. It was ended after the recovery, since the workers checked 290,000 proofs a second and routine challenges alone need 384,000.
  We had guessed 10 µs for a proof from one machine. With handshakes, garbage and the network it was over 50.
- **Run 2** had 4 files in a group, and the two changes [below](#what-was-changed). A twentieth of the hosts froze at 6m07s, and the client made 10 stores and 100 fetches a second.
  Twelve minutes into the storm five more workers were added, so its heal time is not that of three.

Both began with empty keepers and hosts that had just started, so the hosts had no tally. That 40,000 hosts would do no better followed, and they were not run.

## The table
| phase | limit | half | 90% | last | why the last were last |
|---|---|---|---|---|---|
| run 1: hosts are good | | 0m50s | 1m21s | 3m29s | 19 were shown as slow |
| groups are back | 50 s | 1m16s | 1m59s | 3m13s | A group comes back with the first of its hosts to be heard |
| seats are back | 1m41s | 6m36s | 7m51s | 8m18s | First proofs took the workers' processors from the last writes |
| run 2: hosts are good | | 0m50s | 1m23s | 2m39s | A few hundred joined late; not traced |
| groups are back | 50 s | 0m45s | 1m17s | 2m01s | As above |
| seats are back | 1m41s | 3m39s | 4m12s | 4m46s | No seat is written until nearly all claims are in, at 3 minutes |
| every file can be looked up | 1m41s | 3m30s | 4m07s | 5m08s | The last 35 s are the drill's own pass over all groups |
| repair has begun | 6m41s | | | 12m00s | 65 hosts froze before their second inventory, and the scan waited until they were gone |
| the storm has healed, from the freeze | 13m26s | 15m18s | 18m50s | 21m02s | The last 10% were the moves under way, of 22 to 67 s each; of the last three, one went to a host that answers late |

**The limits.** A recovery is two writes for each of 600,000 groups, and etcd took 11,900 a second on one machine. Its 14.4 million signatures, at 68 µs, are only 41 s of the 24 cores. Repair waits a grace more.
The storm is a grace, and then 720,000 rebuilds of 45 s, of which the hosts took 64,000 at once. So the recovery is at 2.8 times its limit, and the storm at 1.6.

| run 2: requests that began | stores: median; p99 | fetches: median; p99 |
|---|---|---|
| in the moves' first two minutes, on three workers | 3.1 s; 12 s | 0.19 s; 1.1 s |
| in the next six, while proofs were behind | 111 s; 242 s | 0.27 s; 1.6 s |
| in the next six, on eight workers | 1.4 s; 10 s | 0.14 s; 1.1 s |
| in the last minute | 0.64 s; 1.2 s | 0.08 s; 0.16 s |

None of those 9,164 stores and 91,257 fetches failed, with five minutes allowed, and each store was read back. No acknowledged group had a host that answers late, but a store may have waited for one before it was passed over.
Before the moves no store was taken at all: every host here was new, and stores wait while older ones may be unheard. The check for seats taken from honest hosts was cut short, and gave no result.

| share of a machine's cores, up to about the 90% | the node | network and kernel | disk | stolen | idle | run queue, p99 | peak memory |
|---|---|---|---|---|---|---|---|
| run 1, checking claims: workers | 44% | 7% | 0 | 4 to 27% | 21 to 45% | 13 to 21 ms | 2.2 GiB |
| run 2, recovery: workers | 57% | 11% | 0 | 7% | 25% | 16 ms | 2.8 GiB |
| members | 29% | 8% | 1% | 6% | 57% | 1 ms | 1.9 GiB |
| storm, three workers | 66% | 18% | 0 | 9% | 7% | 70 ms | 3.7 GiB |
| members | 22% | 5% | 1% | 14% | 59% | 1 ms | 1.7 GiB |
| hosts, the median machine | | | | 8% | 64% | 2 ms | |
| storm, eight workers: the new ones | 63% | 20% | 0 | 4% | 13% | 27 ms | 2.9 GiB |

In the recovery, three quarters of the claims that were waiting while groups came back waited for etcd's round trip, and the rest for hosts.
In the storm a worker spent 39% of its time dialling, and 24% collecting garbage. By caller, polls of moves took 24%, challenges 20% and pings 9%. It dialled 4,000 times a second.

## What was changed
| change | before | after |
|---|---|---|
| Full batches of writes do not wait for the last answer | 5,800 groups a second: four batches in each 120 ms | 8,200 |
| Inventories at once go by the keeper's hosts: 128 with no seat, where there were 32 | claims were in at 5m36s | at about 3m05s |
| A host's shelves lie in one slice, and a round looks none up. `BenchmarkABeatOfAWorker`, for 8,000 hosts | 0.66 s in each beat; 3.0 s after a restart; 104 bytes a seat | 0.25 s; 1.1 s; 87 bytes |

The first two came together, and run 2 also had shorter lists, so what each gains by itself was not measured.

## What stands in the way
1. **Connections.** A keeper plans for 20,000 descriptors. In a storm its calls hold about 6,000, and hosts that measure their links against it 6,000 more. That leaves some 6,500 idle connections for 8,000 hosts of its own and 15,000 others,
   which it calls in turn, so nearly each is closed before its next use. More descriptors, or one connection that carries many calls, would remove most of the 39%.
2. **Polls.** These tiny shelves could end at any moment, so by its cost each was polled in nearly every beat. Real ones would be polled a third as often, so this bed is too hard there.
3. **A keeper proves every shelf of a host that is new to it, at once.** That ran through the first part of the storm after the recovery, and again on the added workers, so neither was measured with routine proofs alone.
4. **Hosts' delay meters.** In run 1 each worker accepted over 3,000 connections a second. Its profile points to these meters, and each connection that finds no room costs a walk over all 6,000: 4% of its time.

Not traced: for two minutes before the workers were added, the moves under way fell from 35,000 to 10,000. That was probably B3910, below.

## On one machine
`drill scale mirrors --groups 1176471 --moves 1800,5400 --for 15s --member-cores 0-3,4-7,8-11`, six times on 32 cores: eight mirrors, and a standby from each move. A member took 0.7 GiB.

| p99 of a store's three calls to the catalog: median of the runs, and range | 1,800 moves a second | 5,400 |
|---|---|---|
| members have their cores | 0.40 s (0.19 to 3.5) | 0.54 s (0.28 to 1.1) |
| other programs fill them | 0.56 s (0.17 to 2.3) | 2.9 s (1.4 to 4.4); 36 writes failed in one run |

The three slowest runs at 1,800 were those in which the hypervisor kept the machine waiting. Standbys no longer slow the catalog: with one list for each host it had managed 816 moves a second.
[Performance](../docs/performance.md#how-costs-grow) has a keeper with 60 and 90 million files. A swarm of 3,000 hosts was not run on one machine; the largest rehearsal had 240.

## The question again
Once a worker keeps a connection to each of its own hosts, within the same 20,000 descriptors, do stores keep a p99 under 2 s in a storm with 8,000 hosts for each worker?
One machine cannot say, for the reasons above: the descriptors run short only at that size, and the hosts need over a hundred cores.

**Still no: the p99 was 7.4 s with three workers, and 15 s with five.** Every storm healed in time, no seat was taken from a live host, and no request failed in one.

### What was changed
| change | measured by itself | before | after |
|---|---|---|---|
| The latest idle connection to each own host is reserved. If those alone do not fit, the newest is closed, not the oldest | `BenchmarkABeatInAStorm`: 400 own hosts, 600 others and room for 450; both ends on two cores, three runs | 1,400 dials; 1.1 to 1.5 s; 126 MB | 600 dials; 0.55 to 0.74 s; 58 MB |
| A full server keeps its callers in order of use, and counts its floods | `BenchmarkAcceptWhenFull`: 6,000 addresses | 380 to 550 µs | 2.0 to 3.4 µs |
| A spent round of the planner skips the rest of its queue ([B3910](bugs/b3910-a-spent-round-reads-its-whole-queue.md)) | runs 3 and 4 | healed in 29m43s | 20m45s |

We had blamed too few descriptors, but the order of eviction was half of it: of peers that are called in turn, the oldest connection is the next to be needed.
An idle connection holds 12 KiB after a ping, 20 after a reply of 8 KiB, and 51 after one of 60. Most of that is inside `crypto/tls`, so no buffer was shrunk, and the limit of 12,000 stays.
Descriptors beyond 20,000 now go to idle connections, up to that limit. Only a unit test shows this, since these machines had a hard limit of 20,000.

### The runs
As run 2, but the hosts had 40 machines of 5 cores, and froze only once the scan was over and stores were being taken. So first proofs were out of the way, **which may alone explain why stores no longer waited for minutes.** The old pool was not run this way.
Run 3 was 9bc13c75 with the first two changes, and runs 4 and 5 were 6f842da9. Each was made once, and all took 467 core-hours.

| | run 3: three workers | run 4: and B3910 fixed | run 5: five workers |
|---|---|---|---|
| every file can be looked up; the scan is over | 4m20s; about 11m20s | 4m34s; 11m24s | 4m22s; 10m18s |
| healed, from the freeze; the limit is 13m26s | 29m43s | 20m45s | 17m45s |
| moves under way, median | 23,000 | 42,000 | 59,000 |
| stores in the grace: median; p99 | 0.85 s; 5.3 s | 0.77 s; 3.5 s | 0.76 s; 2.4 s |
| stores while shelves move: number; median; p99 | 14,643; 1.1 s; 8.0 s | 9,292; 1.9 s; 7.4 s | 7,563; 1.8 s; 15 s |
| their p99 in the quarter minutes when no keeper had 10% stolen | 4.4 s | 8.5 s | 13 s |
| proofs were behind by at most | 19 s | 74 s | 56 s |
| a worker's dials a second, where run 2 had 4,000 | 1,300 | 2,200 | 1,600 |
| its profile: dialling, where run 2 had 39% | 15 to 17% | 22 to 25% | 22 to 26% |
| polls of moves, with their dials | 13 to 15% | 21 to 22% | 20 to 24% |
| collecting garbage | 23 to 25% | 25% | 23 to 24% |
| the planner's rounds | 6 to 12% | 2% | 3% |
| idle: workers; the median machine of hosts | 19 to 29%; 51% | 14 to 23%; 40% | 18 to 37%; 31% |
| stolen from the worst keeper | 18% | 15% | 14% |
| a worker's peak memory; most descriptors | 3.83 GiB; 19,510 | 3.85 GiB; 19,524 | 3.35 GiB; 18,676 |

Stores whose group had a host that answers late are left out. In run 3, 199 stores that were begun during the scan timed out before it ended.
The time until repair begins after a lost catalog was not measured, since nothing was lost until the scan was over. At its end, one to three hosts counted as not heard though they were good; that was not traced.

### What stands in the way now
1. **Repair takes all that is free.** Mending the planner doubled the moves, and the median store went from 1.1 s to 1.9. Two more workers made more moves again. Nothing holds moves back for the sake of stores, and durability comes first.
2. **Polls of other keepers' hosts** still dial nearly each time. A connection for each would take 24,000 descriptors and over 300 MB more; one poll for all of a host's moves would take a new message.
3. **Stores wait while a keeper is behind on proofs.** Run 5 logged that several times. How much of the p99 it explains was not traced.
4. **The bed.** In the first eight minutes of run 5's moves the median machine of hosts was 19% idle, and the busiest 6%, and a store needs 24 hosts. So that run cannot show that five workers are worse than three. We had sized the hosts by run 2, which had fewer moves.
5. **Hosts' delay meters** ask twice a second while a link is busy, and a worker has room for 6,000 callers. Real rebuilds would keep all 8,000 links busy, which these tiny ones did not. That load has not been measured.

[The next runs](keepers-in-a-storm.md) mended the first three of these.
