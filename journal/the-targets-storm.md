# The target's storm

## The problem
`drill storm --true-weight` puts the target's bytes on each link, and little else about it is like the target. Its files are small, and its slow hosts know that they are slow.
A proof and a probe have the same size on any link, so keepers take a fifth of its uploads, and about 1% of the target's.

## The drill
`drill storm --target` has 100 hosts on 2 Mbit/s and a deadline of two minutes. Three files in four are small, and 95% of the bytes are in files of 8 to 16 MiB.
One host lies, and five have a fifth of the link that they were told of. Round trips take 4 ms, which is 60 ms scaled with the deadline.
The periods of proofs and probes are set so that they take the target's share of a link. That needed one new setting, the hidden `--probe-period`.

It is still harder than the target in one way: a large file's slot is a fifteenth of what a link sends in a deadline, where a shelf at the target is an 84th.
The meters run until the drill's last roll call, so with a liar they include some rebuilding of its shelves. A lost byte is a byte of a slot, which under the
lane code is 1.28 times a kth of the file. Times below are shares of the deadline, and each figure is one run.

## What each change gained
These had 40 hosts on four cores of a busy machine: `--target --hosts 40 --link 3mbit --deadline 1m --restores 1 --random 0.05 --over 0 --code lanes --seed 1`.

| | heal | uploads unused | fetch p99 against calm |
|---|---|---|---|
| a given limit gives way to any lower capacity that is measured | 1.03 | 0.24 | 1.91 |
| only to one that is clearly lower, and a host queues six times the rebuilds | 0.93 | 0.13 | 2.54 |
| that limit, two large rebuilds at once, and the liar's shelves wait longer: **kept** | 0.86 | 0.16 | 2.32 |

Each row has two changes, so none was timed alone. The calms had under 30 fetches. Under the first rule, bursts made 12 of 38 ordinary hosts lower their limits;
under the second none did. With six times the queue, rebuilds that began at 4 s were still running at 50 s, and the liar's shelves began while lost ones were left.

Two harsher storms, with the default audits and a deadline of 70 or 90 s on 1200 kbit/s, did not heal in 1.3 deadlines: keepers took over a third of the uploads of the second.
They showed the causes of [B816](bugs/b816-slow-hosts-lost-shelves-in-a-storm.md), and a third showed [B905](bugs/b905-late-shares-in-a-storm.md).
A loss of 20% from 40 hosts, at a weight of 3, took 2.00.

## On 100 hosts
Three storms ran side by side on 32 idle cores, with the disks in memory and fresh seeds. No fetch failed, and no honest host was banned or robbed, in any run on this page's 100 hosts.
The storms of the first table had the change that B905 describes, which was not kept.
The calms were short, and a keeper probes every host when it starts, so the first table's p99 says nothing and is left out.

| storm | code | heal | forecast | stores | restore | wire bytes a lost byte | read for each byte sent | uploads to hosts; keepers; operators; unused |
|---|---|---|---|---|---|---|---|---|
| `--true-weight --link 1200kbit --liar`, 5% at once | lanes | 1.06 | 0.82 | **0.15** | 0.72 | 1.41 | 6.2 | 0.58; 0.21; 0.10; 0.12 |
| the same | msr | 86% at 1.26 | 1.11 | full | 0.76 | 2.43 | 9.4 | 0.63; 0.19; 0.09; 0.09 |
| `--target --link 4mbit --deadline 1m`, 20% at once | lanes | 4.08 | | 0.04 | 0.83 | 1.24 | 5.7 | 0.64; 0.03; 0.11; 0.21 |

### The runs that measured the test bed
The preset first had 4 Mbit/s and a minute, to save time. Every such storm with 95 hosts left stopped at about 31 MB/s, even beside only one other, and the kernel lost 1,000 to 79,000 packets.
Fetch p99 rose 4 to 42 times. The three storms above stayed at or under that rate and lost none. The likely cause is that every packet of a namespace passes one `ifb` device, on one core; that was not tested.
**These runs do not count.** "Before" lacks the second rebuild, the longer wait of the liar's shelves and the change of B905. In the first row the machine was also short of processor.

| storm | | lanes | msr |
|---|---|---|---|
| 5% at once | before | 7% at 1.81; 10% at 1.60 | 8% at 1.89 |
| | after | all but 10 slots at 1.54; 97% at 1.66; with 12 of 32, 35% at 1.52 | |
| a region | before | 1.20 | 53% at 1.56 |
| | after | 1.25; 1.21 | |
| at once, large files alone, no liar | before; after | 1.34; 1.37, with 1.54 and 1.57 wire bytes | |
| at once, at a weight of 3 | before | 0.89 | 1.24 |

## The bottleneck now
In the 20% storm, which is long enough to be steady, shares for lost shelves had 0.52 of the nominal uploads. At that pace 5% at once would take about 0.88, against a forecast of 0.74.
The rest was 0.12 of headers and other shelves, 0.11 for operators, 0.03 for keepers and 0.21 unused. Of the last, slow hosts and the pacer's margin explain about 0.08.

- Small fetches ask for 0.02 of the uploads and take about 0.06: in a storm a reader asks 2k hosts, and each sends a whole block.
- A helper reads 4 to 6 bytes for each that it sends, not the 2.6 that `ReadCost` assumes. In the small runs 13% of the shares came from stand-ins, which read all 16 lanes.
- The limit of 64 repair reads was not reached in the three storms that count. It was in four that lost packets, and in a harsh small one.
- The forecast is too hopeful ([B734](bugs/b734-storms-heal-later-than-the-forecast.md)), and was not changed. By arithmetic it would cover these runs with `proofBytes` at 4,400, a term for
  probes, and an `inefficiency` of 1.6 for links. `plan --code lanes` would then admit about 1.85 PB, where it now says 2.1.

The lane code was quicker than msr in every pair that was not short of processor. It is not the default, as the tests have not all been run with it.

## Since then
The preset has been run: see [readers' latency in a storm](latency-in-a-storm.md) and [the forecast](a-true-forecast.md).
