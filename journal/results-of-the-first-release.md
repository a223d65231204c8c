# Results up to the first release

This is the record of what was measured before release 0f04413. [Performance](../docs/performance.md) has the figures that stand now.

Every bar that was set, the figure reached, and the command that repeats it. Misses are in bold or marked "no". All but one table here is from f0f747d or earlier, and so from before
over 200 fixes; [journal/runs-of-the-check.md](runs-of-the-check.md) has the later runs of the promises. In short: in each of the last
two rounds of mixed faults here, 2 runs of 20 broke a promise. At the target's weight, with small files, a region heals in three quarters of the deadline, some nine
times sooner than at the [baseline](README.md#the-baseline). But a sudden loss takes a little more than the deadline, repair moves a little more than its bars allow, and most of the bars for processor time are missed.

## The promises
`bin/drill promises --seeds 1900-1949 --parallel 7`, on one 32-core machine: 48 hosts, all 49 kinds of fault, and five deadlines a seed.

| commit | seeds | kept every promise | broken |
|---|---|---|---|
| 71151d5 | 1300 to 1351 | 51 of 52 | `not-robbed` |
| 7da546c | 6000 to 6011, and then stopped | 10 of 12 | `repaired` with `liars-caught`; `space-back`, where the check was wrong |
| 8068c63, with the keeper split up | 6100 to 6139 | 39 of 40 | `repaired` |
| 6ad18af | 1400 to 1449 | **50 of 50** | |
| cc05976 | 1500 to 1506, and then stopped for the next fix | 7 of 7 | |
| c7d1f14 | 1600 to 1649 | **50 of 50** | |
| 145e9b2 | 1700 to 1749 | **50 of 50** | |
| abe6951 | 1800 to 1849 | **50 of 50** | |
| 4c086a0 | 1900 to 1949 | **50 of 50** | |
| 190201c, a tidying | 1950 to 1984 | **34 of 35** | `kept`, where [the check seems wrong](promise-check.md#two-whole-copies), and has since been fixed |
| 0fcace6, on an overloaded machine | 9001 to 9010 | **3 of 10** | `progress`, `repaired`, `readable`, `not-robbed` and others |
| 01d1a37 | 9101 to 9110 | 10 of 10 | |
| 63a4844 | 9001 to 9010 again, on a quiet machine, which clears nothing | 10 of 10 | |
| 63a4844 | 9201 to 9220 | **18 of 20** | `kept` with `trash`: a host freed a slot; `repaired` with `liars-caught` and `warned` |
| cf1cc3d, which is not in this history | 9301 to 9320 | **18 of 20** | `repaired`; `not-robbed` |

**The bar, 50 fresh seeds with no promise broken, was last met** at 4c086a0, and has been missed since. Each round follows fixes, and only the one that says so was run twice. The robbery at 71151d5 was never diagnosed, though a bug that fits it was fixed.
The round at 4c086a0 had 72,757 stores and 523,225 fetches, no seed fewer than 1,359 and 9,498, and its slowest repair took 23.3 s of 30.
Fifty passes show only that a seed fails less than about 6% of the time. Readers found [bugs](what-a-lost-catalog-forgets.md#a-seal-is-not-a-shelf) in c7d1f14 that its fifty had not.
On machines that were short of processor, a fifth of the seeds and more have failed, mostly by timing out.

On real machines, with power cuts, partitions both ways and one way, 50 ms round trips, wrong clocks and empty disks, but no liars:

| commit | one-core machines | also | stores; fetches | slowest repair, of 60 s | promises |
|---|---|---|---|---|---|
| 95736b3 | 104 hosts, 3 keepers | two machines destroyed | 4,147; 26,649 | 18.1 s | all kept |
| 6ad18af | 36 hosts, 3 keepers | every keeper's disk lost; three machines off for good | 4,168; 26,344 | 15.5 s | all kept |
| cc05976 | 30 hosts, 3 keepers | the same | 4,099; 26,532 | 16.1 s | all kept |

Those runs have no floods, liars or rogue clients, so `overload`, `liars-caught`, `one-copy`, `not-blocked`, `space-back`, `bounded` and `denied` never applied, and `no-quorum` hardly.
**None of these runs on real machines is later than cc05976.** The fixes since then changed, among much else, how a lost catalog seats old shelves, how an overloaded keeper sheds work, how a link's limit is found, and the number of helpers.
The figures below are from 6ad18af or earlier, and so with 15 helpers, unless they say otherwise.
[The journal](promise-check.md) has every round, and what is known of each failure.

## Healing a region
`bin/drill storm --true-weight --link 1200kbit --liar`, and with `--random 0.05 --over 0`: 100 hosts, a deadline of 3 minutes, and the default of
[16 helpers](one-more-helper.md). Seeds 1 to 3, on five cores each, beside other storms. The regions are at 30455c5, and the rest at 4c086a0.

| | bar | a region | a random 5% at once | met |
|---|---|---|---|---|
| heal time, of the deadline | 0.8; 1.15 | 0.77, 0.76, 0.76 | 1.10, 1.07, 1.10 | yes, but not the aim of 1 |
| fetch p99 against calm, worst | 2 | 1.87 | 1.77 | yes |
| failed fetches; honest hosts banned or robbed | 0 | 0 | 0 | yes |
| slowest restore, of its link | 0.5 | 0.80 | 0.81 | yes |
| stores acknowledged, worst | 0.25 | 0.95 | 0.95 | yes |
| a host's memory, MiB; the keeper's | 64 | 43; 202 | 40; 194 | yes |
| wire bytes a lost byte, with no liar: files from 8 MiB | 2.1 | | **2.13, 2.12**, 2.09 | no |
| files of 64 KiB, at a weight of 0.4 | 2.5 | | **2.55, 2.57, 2.54** | no |

These files are small. With files of tens of MB the last slots took **1.15 to 1.35** of the deadline, at 9f3c643, mostly on hosts that were slower than they had been told.

The margins are thin. A fourth region, seed 7, took 0.79, and 0.84 with `--helpers 15`. On the builds just before, with 16 helpers, four regions took 0.75 to 0.78, and four losses at once 1.12 to 1.14. One of those eight had a p99 of **2.10**, and in
one **a fetch failed**, for [a cause that was then fixed](fetches-that-timed-out.md#a-look-up-behind-our-own-reads), if we inferred it rightly. Two runs of 64 KiB files on three cores gave 2.66 and 2.61.

The helpers' uploads are nearly full. At this scale proofs take a twelfth of each link, and under a hundredth at the target. The code alone moves 1.78 bytes a byte. Headers and
acknowledgements add a tenth, and requests and packets resent in vain the rest. For 64 KiB files there are also padding, heads and new connections.

The wire runs add `--min-size 8MiB --mean-size 12MiB --fetch-max 16MiB --store-max 16MiB`, and `--mean-size 64KiB --weight 0.4`. Their fetch p99 was over the bar: 3 to 5
times calm, from a handful of fetches, and 3 to 8 times.

The drill is kinder than the world in these ways. There is no delay on the path, and the hosts' disks are in memory. The keeper, and the one gateway of the Zipf fetches and the stores,
have no cap. Those use files of up to 256 KiB only; the restores read all sizes. Wire bytes are counted between hosts, and without Ethernet's 14 a packet. A slot that heals onto a
host which then leaves is timed afresh.

### At the limit of admission
`bin/drill storm --true-weight --hosts 60 --weight 5 --link 1200kbit --slow-speed 0.25 --liar --random 0.05 --over 0 --calm 0.25 --give-up 3`. A weight of 5 gives a forecast of about 0.85.
The two commits took turns on 32 idle cores, each run with a seed of its own. The files are of 64 KiB to 10 MiB. It was not run with files of tens of MB.

| | f0f747d | aa941aa |
|---|---|---|
| heal time, of the deadline | 0.82, 0.84, 0.85 | **1.02**, 0.99, **1.01** ([B734](bugs/b734-storms-heal-later-than-the-forecast.md)) |
| wire bytes a lost byte | 2.16, 2.14, 2.16 | 2.36, 2.36, 2.38 |
| share of the hosts' uploads that repair used | 0.64, 0.63, 0.63 | 0.58, 0.59, 0.58 |
| failed fetches; honest hosts banned or robbed | 0 | 0 |
| fetch p99 against calm | 1.24, 1.34, 1.09 | 1.02, 1.13, 1.81 |
| stores acknowledged in the storm | 0.96, 0.97, 0.96 | 0.20, 0.22, 0.22 |
| CPU-seconds in the storm | 491, 505, 550 | 671, 698, 642 |
| the keeper's memory, MiB | 113, 107, 108 | 136, 142, 135 |

A swarm at its limit now refuses most stores during a storm, as B35's fix intends.

Against the `baseline`, at 6ad18af and so with 15 helpers, with no liar and `--holdfast`: each seed on five cores of its own, first the one and then the other.

| seed | `baseline` | honest hosts that it robbed | 6ad18af, which robbed none | times shorter (bar 3.5: met) |
|---|---|---|---|---|
| 4 | 1,363 s | 9 | 140 s, 0.78 of the deadline | 9.7 |
| 5 | 2,079 s | 16 | 148 s, 0.82 | 14.0 |
| 6 | 1,274 s | 9 | 134 s, 0.74 | 9.5 |

Other storms ran beside these, and the baseline of seed 4 was slow even in the calm. The same seeds at 7c05089, on slower machines, were 7.1 to 8.2 times shorter.

The code accounts for a factor of about four. The rest is waste in the baseline, whose storm feeds itself.

With `--unconfigured`, a region healed in 0.78, and 5% at once in 1.12 and 1.13, with 0.97 of stores or more acknowledged. The fetch p99 was 1.90, **2.10** and **2.02** times calm.
Before [limits were measured](sharing-a-link.md#measuring-it-instead), at once took 1.3 to 1.5, and as few as 0.14 of stores were acknowledged.

`--random 0.2 --over 0`, with a liar, healed all 14,110 slots in 6.24 deadlines (one run). Nobody was robbed, no fetch failed, and 97% of stores were refused. The worst hit went first:
files that lacked 11 slots healed in a median of 84 s, those that lacked 8 in 131, and those that lacked one in 1,047. But 48 rebuilds were abandoned for their time, and a host's memory reached **78 MiB**.
With `--helpers 15` the same run took 5.85, abandoned none and reached **68 MiB**: that is what the default costs.

## The target's counts
On builds from before 817f569, on a busy Xeon, and on a quiet machine that is about half as fast. One run each unless more are shown, and the worst of three for `proofs`.
[The record of scale](scale-of-the-first-release.md#the-counts-measured) says what each leaves out.

| `bin/drill scale` | | bar | Xeon | slower machine | met |
|---|---|---|---|---|---|
| `proofs` | a keeper's CPU-second, with files of 1 MiB | 100,000 | 107,500 | **66,500** | on the Xeon alone, and likely not with the target's files |
| `keepers` | 8 saturated keepers against one, each on 7% of a core | 7 | 7.1, **5.5**, **6.7**, 7.4 | | no: in two runs of four, and the lone keeper carries etcd |
| | sessions lost to that load; and again, after all had lapsed | 0 | 0; 0, in those four | | yes, but [not at 3% of a core](what-a-proof-costs-a-keeper.md#what-a-keeper-cannot-shed) |
| `catalog` | memory for 60 million files | 3 GiB | 2.4 GiB | 1.9 GiB | yes |
| | the same in a storm of 2,000 hosts, whose moves the drill makes | 3 GiB | 2.2 GiB | | yes |
| | look-ups a CPU-second, in batches | 30,000 | 32,700; **28,800** beside other work | **15,500** | on a quiet Xeon alone; the target needs about 1,100 a second |
| | serving after a restart; from an empty index | 60 s; 15 min | 11 s; 3 min 3 s | 37 s; 2 min 19 s | yes |
| `storm` | moves committed a second | 2,000 | 8,500 | 12,300 | yes |
| `host` | idle memory; CPU; start | 20 MiB; 1%; 1 s | 14.8 and **20.5** MiB; 0.22%; 0.02 s | | memory in one run of two |

In a [simulated month](scale-of-the-first-release.md#a-month-at-the-target) at the target with 32 keepers, four storms healed in 22m55s to 26m40s.
Real storms have taken 1.2 to 1.8 times as long as simulated ones, so expect the target itself to come near its 30 minutes, or miss them.

## Stores and fetches
`taskset -c 0-15 bin/drill files` on a quiet 32-core AMD EPYC VM, commit 6ad18af and `baseline` in turn: the median of three runs,
and the worst in brackets. The disk wrote 1.4 to 1.6 GB/s, or about 3,800 synced writes of 36 KiB a second from one writer. One
TCP connection over loopback moved 2.2 to 2.5 GB/s. The baseline uses Reed-Solomon. The peers were timed on another VM, as the bars were set.
Fetches come from the hosts' page cache, over connections that are open already.

| | baseline | 6ad18af | bar | met | best peer |
|---|---|---|---|---|---|
| store 2,000 files of 256 KiB: CPU-s | 65.8 (68.9) | 26.5 (27.1) | 20 | no | 140 |
| files a second | 399 (390) | 730 (728) | 1,000 | no | 182 |
| fetch them: CPU-s | 10.1 (10.6) | 8.8 (9.4) | 5 | no | 33 |
| files a second | 2,472 (2,354) | 2,779 (2,626) | 5,000 | no | 942 |
| store 256 MiB files: CPU-s/GB | 22.5 (23.3) | 17.1 (17.7) | 12 | no | 20 |
| fetch them: CPU-s/GB | 7.8 (8.1) | 5.6 (5.8) | 3.5 | no | 4.7 |
| GB/s | 0.87 (0.85) | 1.49 (1.46) | 1.3 | yes | 0.67 |

Such VMs differ by a tenth or more. On another, 6368587 made 784 small stores a second for 22.9 CPU-s, and on a third, five pairs of it and 6ad18af were alike, at about 710 for 28.
Neither disk nor loopback is the limit. The cost is copies, system calls and waking 40 processes, with no one large part
([the profile](where-the-processor-goes.md)). The gain on small stores [shrinks with more keepers](small-files-share-a-ticket.md).

The later fixes for correctness have cost some of this. `bin/drill files --keepers 3` on all cores of a quiet 32-core AMD EPYC VM, the two commits in turn, the median of three runs.
With three keepers and other cores, these cannot be compared with the table above. No run says which fix cost what.

| | 6f841ff | 1129bcd |
|---|---|---|
| small stores: files a second, and CPU-s | 533, 43.6 | 522, 46.3 |
| small fetches: files a second | 3,279 | 3,207 |
| large stores: MB/s, and CPU-s/GB | 164.5, 18.9 | 138.5, 20.7 |
| large fetches: MB/s | 1,383 | 1,321 |

`bin/drill links`, at 100 Mbit/s and 60 ms, on all cores of another such VM. Five cases ran side by side, each in its own network,
and the two commits in turn. Three runs, with fresh files in each. The popular file was timed earlier, at 28743fb.

| | baseline | 6ad18af | bar | met |
|---|---|---|---|---|
| a restore's file bytes, of the link (95.6% at most) | 89.2% (89.2) | 88.8% (87.1) | 90% | no, and no gain shows |
| a bulk store's slot bytes, of the link | 92.6% (91.6) | 92.2% (92.1) | 90% | yes |
| round trips for 64 KiB: hosts never met, and met | 4.23, 2.23 | 4.28, 2.22 (4.28, 2.25) | 4, 2 | over by the bytes' own time |
| for 256 KiB | 5.76, 5.66 | 5.72, 2.98 (5.76, 2.99) | 4, 2 | no |
| a tenth of the hosts slow: fetch p99 against calm | 1.07 (1.16) | 0.92 (0.98), +0.8% bytes at most | 1.5, +15% | yes |
| store p99 | 1.04 (1.04) | 1.00 (1.05) | 2 | yes |
| a host dies in mid-read: the worst of twelve | 1.36 (1.41) | 1.19 (1.30), +1.8% bytes at most | 1.5, +15% | yes |
| 100 readers of one file, of its 24 links (at 10 Mbit/s) | not run | 75.7% (75.4) | 80% | no |
| a duplicate of 32 MiB: bytes sent | 0.005% | 0.004% | 1% | yes |
| the client's peak memory in a restore, MiB | 175 (179) | 227 (233) | | |
| in a bulk store | 166 (204) | 240 (251) | | |

A restore overflows its own link's queue, so hosts send 1.3 bytes for each, and its time includes the start and the last file alone.
32 KiB from one host is more than TCP's first window. The slow hosts are an easy case: these files are at most 1 MiB, a slot of which takes
a tenth of a second at 10 Mbit/s, and the calm p99 includes dialling. [The journal](far-links.md) has what was tried.

## On real machines
One run each, on one-core virtual machines. All three are from before e926831, and so before the later work on storms, proofs and the index, and have not been repeated.

| | result | bar | met |
|---|---|---|---|
| [10,000 hosts on 250 machines](scale-of-the-first-release.md#on-real-machines), 1.25 million small files, a deadline of 6 minutes; 5.2% drop, a keeper dies, 41 lie | 1,592,404 slots healed in 0.45 of the deadline | 1 | yes |
| seconds between a slot's proofs there: median, longest | 240, 271 | 240 | yes, but for up to 31 s |
| [100 machines at true weight](storm-on-real-machines.md), 2 Mbit/s and 80 ms; a region leaves | 1.02 of the deadline; fetch p99 3.3 times calm | 0.8; 2 | no |
| the same with a cold cache and slow disks | 1.10; fetch p99 8.3 s, where the calm's was 5.6 | 0.8 | no |

In none was an honest host banned or robbed, nor did a fetch fail. In the last two the slow hosts were not capped as low as they paced themselves, and the cold
run's hosts left more slowly than planned, which flatters it by up to 16 s.
