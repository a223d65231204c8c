# Where the time goes

- **Problem.** The beds said that 2 PB heals in 0.69 to 0.82 of the deadline on hard disks. No real machine had confirmed it, and nothing showed what a storm waits for.
- **Choice.** Hosts time each rebuild's steps, the drill samples them, and the judge prints the tables below.
- **Figure.** 2.06 PB takes 0.94 to 0.96, or twice the links' limit. The aim was 0.78 at 2 PB. Keepers now admit 1.9 PB on hard disks, where they admitted 1.6.

## A question for real machines
Does a swarm at the target's own rates, with capped disks, heal as [the beds](test-beds-for-healing.md) say, and what does it wait for? One machine can neither cap sixty disks apart nor carry sixty links of 100 Mbit/s.
Sixty hosts are the fewest of which 5% is three. Two such swarms ran, since a forecast needs two points. That is true bytes for each link, and not the target's 40,000 hosts.

They were set up [as before](hard-disks.md#the-answer), on two-core virtual machines, with `--files 6554` and `7865`. The hosts held the weights of 2.06 and 2.45 PB. Every storm began from the same disks, two minutes after a restart.
Three hosts were frozen at once, one lied, and three had a fifth of their link without being told. Two or three more of each sixty were short of processor, and had taken only half to six sevenths of their part.
The build was 91871831 with the timing, a count of reads by caller, admission lifted so that stores went on, and from the first table on [one change](#what-was-tried).

## The table
Three fresh seeds at 2.06 PB. Times are seconds from the loss, of a deadline of 120.

| | seed 31 | seed 32 | seed 33 |
|---|---|---|---|
| **heal time** | **114.7 (0.96)** | **112.2 (0.94)** | **112.6 (0.94)** |
| share of the bytes that was lost | 5.2% | 5.1% | 5.1% |
| limit: the shares, over 57 links of 12.5 MB/s | 57.6 | 56.6 | 56.5 |
| times the limit | 1.99 | 1.98 | 2.00 |
| *half of the hosts; 90%; the last* | | | |
| loss noticed, by a poll of status every 2 s | 4.4 | 6.3 | 4.3 |
| first order | 4.5; 6.1; 54.9 | 4.4; 5.2; 6.2 | 3.9; 4.5; 5.4 |
| last order | 110.5; 111.4; 111.9 | 105.2; 106.1; 106.4 | 107.3; 108.5; 108.9 |
| fetched | 112.0; 112.9; 114.3 | 106.7; 107.8; 111.6 | 108.9; 109.6; 111.3 |
| written | 112.1; 113.2; 114.4 | 106.9; 107.9; 111.8 | 109.1; 109.7; 111.4 |
| proved and seated | 112.5; 113.8; 114.6 | 107.3; 108.2; 112.2 | 110.1; 110.5; 113.1 |
| *typical; slowest 1%* | | | |
| a small fetch, ms | 188; 339 | 189; 336 | 209; 497 |
| the same in the calm | 186; 318 | 190; 380 | 188; 352 |
| a small store, ms | 2,090; 6,833 | 2,051; 5,340 | 2,323; 8,580 |
| the same in the calm | 550; 1,165 | 425; 608 | 506; 3,464 |
| a rebuild, s | 6.4; 20.5 | 6.3; 21.3 | 6.5; 20.8 |
| *until 90% had finished, the mean of 56 hosts* | | | |
| computing, of two cores, with the network's tunnels | 0.54 | 0.56 | 0.54 |
| sending, of the link; in shares | 0.67; 0.55 | 0.68; 0.56 | 0.67; 0.56 |
| on disk: reads, of 150 a second | 0.79 | 0.79 | 0.79 |
| the upload waited for the first request | 0.03 | 0.03 | 0.03 |
| for its disk | 0.15 | 0.14 | 0.14 |
| for rebuilders to take more, or for a slow host's true link | 0.15 | 0.14 | 0.16 |
| a rebuild waited for helpers; its own disk; its proof and seat | 0.86; 0.04; 0.10 | 0.85; 0.03; 0.12 | 0.85; 0.03; 0.12 |
| bytes made by rivals; for the liar's shelves | 0.022; 0.037 | 0.016; 0.051 | 0.015; 0.038 |
| why the last were last | a slow link, and a starved machine | a slow link with two shelves | a late order, and a slow seating |

All three count: no fetch failed, restores kept 0.58 of their links or more, 0.95 of the stores were taken, and no honest host lost a seat. **The tail is short, at 1 to 4 s. The machines were busy,** with links and disks near their limits together.

Of seed 32's 112 s, by the samples:

| | seconds |
|---|---|
| the limit | 57 |
| headers, acknowledgements, the pacer's margin, readers and proofs: a full upload carries 10.1 MB of shares | 13 |
| slow and starved hosts, and the liar | 8 |
| noticing the loss | 4 |
| uploads that stood idle in mid-storm: the mean host sent 7.7 MB of shares a second, of a possible 9.4 | 17 |
| small shelves at the end, rivals, and the liar's shelves | 9 |
| the tail | 4 |

## The disk's 150 reads
Each read that reached the disk was put down to its caller. These are for a host and a second, at 2.06 PB.

| | all dropped from the cache every 10 s | heads and lists left in it (seed 33) |
|---|---|---|
| proofs: cells; slots' fronts | 25.8; 16.0 | 25.7; 16.0 |
| proofs and inventories: shelves' heads and lists | 22.0 | 0.5 |
| lanes; their slots' fronts | 17.2; 12.5 | 20.1; 13.2 |
| stand-ins | 18.3 | 20.6 |
| readers, and heads for rebuilders | 8.0 | 8.7 |
| scrubs and the rest | 7.3 | 6.4 |
| **heal time** | **1.09** | **0.92 to 0.96** |

A host has the target's 750 shelves but a fifteenth of its period, so it reads their heads 15 times too often. With those left in the cache it makes 1 read a second too few, and not 20 too many. All other runs here are of that kind.
**So the fall from [1.08](hard-disks.md#the-second-answer) is the bed's, and no gain.** This cap counts a sweep as six reads, and cannot show what [whole tiles](whole-tiles.md) gained. Nor does it charge for writes or bytes.
By the model of a disk, the second column would keep a real one about as busy. No real hard disk was used.

## What was tried
The rate is the mean host's MB of shares a second, from the 20th second to the 60th. Like runs give 7.5 to 7.8. Each ran once.

| | rate | |
|---|---|---|
| no cap on the disks | 7.8, 7.8, 8.1 | 0.92 and 0.93 at 2.06 PB; 1.02 at 2.45, where capped disks took 1.19 |
| 96 turns for rebuilders' reads, not 48 | 7.7 | only 39 were in use |
| that, and receive buffers of 48 KB | 7.6 | |
| that, with the system's buffers, and 64 MiB to borrow and eight batches ahead | 7.7 | 52 reads at once, each slower |
| a stand-in at 1.7 times the median's cost, not 3 | 7.6 | a tenth more is read. The liar was caught before the loss, so only the later half counts |
| the routine scrub yields whenever a host is helping | | 0.7 reads a second fewer; not kept |
| **extant shelves wait behind other keepers' lost ones** | | see below |

Keepers drift apart, by up to 15 s, since a host that ends a rebuild gets its next from the same keeper. One that was ahead gave its hosts to the liar's shelves.
Before the last heal those had made 0.014, 0.038, 0.042, 0.102 and 0.130 of the lost bytes. With the change it was 0.037 to 0.051, in the four storms that were played to their ends. So it seems to end the bad cases, and the usual one is as it was.

## Wrong guesses
- That the turns held uploads back, since the busiest hosts had all 48 in use.
- That rebuilders did not ask far enough ahead.
- That the bed's links could carry no more. Forty plain TCP streams into each host, and forty out, brought 11.8 MB a second.
- That the storm's stores were refused by the control of overload. In `drill storm --target` the swarm is nearly full, and once 5% of its hosts are gone the forecast passes 0.85. Every refusal in a traced run said so.

## What stands in the way
The model and the bed of `gather` have no TCP, and are 0.1 to 0.2 too hopeful. The model has not been fitted again.
- **Links.** An ordinary host's upload is 0.85 to 0.9 full while it has 40 replies under way. Each rebuilder's download is over 0.8 full for half of the time, and under a quarter full for a tenth of it.
  On one host, streams lost 3 to 8% of their packets, and had windows of 14 to 40. A rebuild whose helpers include two slow hosts is a sixth slower. We did not try the gate of slow links on quick ones, or a fourth rebuild at once.
- **Disks** come next, within a tenth. Proofs take 42 reads, and a MB of shares 8, of which the slot's front is a quarter. A helper reads that only to check what it signs.
  To send unchecked shares would need a new kind of reply, and a way to blame a liar.
- The first order comes after 4 s, which at the target's deadline is under 0.02.

## On one machine
`drill storm --target --random 0.05 --over 0 --calm 0.6` has 100 hosts on 2 Mbit/s, one keeper, and its disks in memory. These are three fresh seeds at c8a4ef1a, on 16 quiet cores. No change here was meant to speed it up.

| | | | |
|---|---|---|---|
| heal time, by the drill's polls | 96.9 (0.81) | 97.0 (0.81) | 100.7 (0.84) |
| limit | 54.0 | 54.1 | 55.2 |
| first order: half of the hosts | 4.1 | 4.1 | 3.8 |
| proved and seated, by the hosts: half; 90%; the last | 91.6; 92.8; 93.8 | 92.5; 94.5; 95.1 | 94.2; 95.8; 96.6 |
| sending; in shares | 0.82; 0.63 | 0.82; 0.63 | 0.83; 0.63 |
| the upload waited for the first request; rebuilders; another request | 0.07; 0.07; 0.03 | 0.07; 0.08; 0.03 | 0.07; 0.08; 0.02 |
| bytes made by rivals; for the liar's shelves | 0.019; 0.018 | 0.009; 0.029 | 0.026; 0.014 |
| stores acknowledged | 0.30 | 0.31 | 0.27 |

So the aim of 0.72 is missed, and the links are what is busy. The tail is a second, rivals and the liar take 4%, and the polls add 2 to 4 s. Uploads begin about 2.5 s after the first order, which was not traced.
A region over a third of the deadline took 0.57, 0.52 and 0.56, where the aim is 0.45. That was not traced either.
One run of `--readers --weight 1.5 --calm 0.3 --seed 1` took 0.44, with a fetch p99 of 1.5 times calm, [not 13](test-beds-for-healing.md#the-readers-storm), though on too few calm fetches to count. Rebuilds of shelves that were not lost made 0.40 more bytes; six hosts rebooted.

## The forecast
One factor of 1.7 had stood for three things. They now have their own terms: two seeks for each shelf in a period, and a tenth of the disk for readers and scrubs, with 1.13 left over.
A disk now counts only as far as its host has shelves to help with, as an upload does. So an aged swarm has 0.96 of its disks, and a few quick ones no longer count for all.

**The links' forecast missed:** it gave 0.81 and 0.95 for the storms with no cap. A host there rebuilds as many shelves as at the target, in a fifteenth of the time, and each costs round trips. So each now adds a quarter of a second, which is 0.005 at the target.
That is fitted, and not measured by itself. The mid-storm rate alone would make the factor 1.59, not 1.52. At the target that is 0.04, and the allowance for noticing the loss has 0.05 to spare.

| | heal time | forecast |
|---|---|---|
| 1.67 PB and 1.95 PB, [earlier](hard-disks.md#the-second-answer) | 0.82; 1.08 | 0.82; 1.10 |
| 2.06 PB, nothing cached | 1.09 | 1.18 |
| 2.06 PB; 2.45 PB, with no seeks for heads | 0.96; 1.19 | 0.94; 1.23 |
| the same with no cap | 0.93; 1.02 | 0.89; 1.05 |

All of these were used in the fit, and only the storms on one machine have tested it, with a forecast of 0.82. It admits 1.9 PB, on hard disks or quick ones, so the aim of 2.2 is missed.
P311 said "1.9 PB, or 1.6 PB on hard disks", and now says "1.9 PB, on hard disks too".

**Homes' outages still admit 1.2 PB.** With 1,000 hosts, two sides and 20 days of them, the model heals a loss of 6.7% at 2 PB in 0.64, against a forecast of 1.22. Standbys are the difference, and we gave them no credit.
Nobody audits one, it gives way when its host needs room, and it is gone in a week, while a file that was admitted stays for good. Without them the seats are so uneven that the fullest hosts have 2.7 times the mean.
To admit more, either level the seats under outages, or sample standbys as seats are sampled.
**Corrected later:** with proofs charged by seats that storm takes 1.1 to 1.4, and the whole forecast is 1.9 to 2.5 ([B5061](bugs/b5061-the-model-hides-uneven-seats.md)). So the refusal was right.
