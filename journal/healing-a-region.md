# Healing a region

## The problem
The code, the link scheduler and the choice of sources had each been measured alone. Together, in `drill storm --true-weight
--link 1200kbit`, a random 5% took 1.45 deadlines or more to heal, and most runs took the shelves of honest hosts.

Every figure here is one run on an eight-core machine of its own, with 100 hosts, a deadline of 3 minutes and seed 1 unless
it says otherwise. The machines are not all alike. The trial builds also logged their bytes by class, and each race. From
the third round to the fifth the calm was halved, so its p99 rests on 92 fetches.

## Where it ended
At `0d8f03f`, with a liar, on seeds 1, 2 and 3. **The two bars for heal time and the two for bytes are missed.**

| | bar | a region | a random 5% at once |
|---|---|---|---|
| heal time, of the deadline | 0.8; 1.15 | **1.23**, 0.90, 0.88 | 1.22, **1.47**, 1.27 |
| against the baseline's 7.55 to 8.28 (other seeds, four cores, not alternately) | 3.5 times shorter | 6 times or more | |
| fetch p99, s | | 1.16, 1.11, 0.97 | 0.90, 0.93, 0.94 |
| the same, times calm | 2 | 1.32, 1.98, 1.68 | 0.95, 1.27, 1.45 |
| failed fetches; honest hosts banned or robbed | 0 | 0 | 0 |
| slowest restore, of its link | 0.5 | 0.73 | 0.78 |
| stores acknowledged | 0.25 | 0.99 | 0.96 |
| a host's memory, MiB | 64 | 47 | 47 |

Wire bytes a lost byte, with no liar: **2.14** for files from 8 MiB (bar 2.1, at `7c1d175`), and **2.60** for 64 KiB (bar 2.5, just before `43029e7`). The
latter is at a weight of 0.4, as the proofs of more would fill the links. A host then rebuilds two shelves, all on new connections.

- The 1.23 is two shelves of the first host to leave, rebuilt onto the last one 2 and 3 s before that left too. The drill's clock seems to have run
  on from the first loss. That host's last shelf moved after 0.95. The round before had the same, with one shelf.
- The 1.47 is one rebuild that turned to k blocks, and was abandoned at half a deadline with the slot nearly made. The rest had healed by 1.30.
- Keepers now send each host a reader from time to time. That raised the calm's p99 from about 0.5 s to between 0.56 and 0.95 s, which flatters the
  ratio: against 0.5 s it would be 1.8 to 2.3. It can also find the liar before the storm does.
- **Unconfigured, it robs nobody that we saw, but does not always finish.** Seed 1 healed in 1.34 in the fourth round. Seed 2 twice had one slot left when I stopped it,
  at 3.6 and at 1.7. A slow host's found limit wanders, so it is given a shelf, and then as much patience as that limit calls for.
  A host now gets no more patience than one with the median link would. That is **not shown to be the cure**: in one run each of seed 2, side by side on a busy
  machine, neither build left a slot behind, and they healed in 1.36 (before) and 1.46 (after).

## What holds it back
The helpers' uploads. In the thick of a storm the kernel counts 0.89 of all links' upload in use, where the dead and the
slow leave 0.91 to be had. Before headers, repair gets 0.58 to 0.60, proofs 0.10 and readers 0.05 to 0.07. At 0.60, the 905 MB
of five hosts take 189 s, and noticing takes 8 more: 1.09 deadlines with no tail and no liar. No schedule beats that.

Part of it is the scale. These slots are small and their period short, so proofs take a tenth of the link, where at the target
they take under a hundredth. A keeper could cut a third off them by remembering each file's roots. I did not build that: with 60
million files it would remember too few to matter, and only this drill would gain.

## Honest hosts were robbed in four ways
| how | what changed |
|---|---|
| Proofs came before all else. A slow host that was catching up on them sent its readers nothing, and lost its trials before any storm | proofs get four fifths against repair, and reads keep their floor (`90038b9`) |
| That made the next worse. Up to 64 open challenges shared 15 KB/s, and the fullest shelves ran out of grace | a host that has passed late is asked a 48th of its shelves at a time (`80374cb`, `43029e7`) |
| A host's load counted its rebuilders, so to a reader a slow host seemed the idle one | readers are told only of readers, and the keeper marks as doubtful any host with under a third of the median link (`9df3b7b`, `e18c63e`) |
| Where no other helper is left, a slow one is swamped, and trials add to that | in a storm, a slow host is tried once at a time and not convicted for slowness. The charge stands for later (`e18c63e`) |

So a slow host that withholds on purpose keeps its shelves until the storm is over. Readers avoid it meanwhile.

## The rounds
At once means a random 5%. Fetch times are the p99 in the storm, beside a calm of 0.4 to 0.6 s in rounds 2 to 5 (1.0 s unconfigured).

| | case | heal, of the deadline | wire bytes a byte | fetch, s | hosts robbed |
|---|---|---|---|---|---|
| **1. As found** (`eadc350`) | at once, 17 helpers | 1.45 | 2.94 | 5.3 | 4 |
| | five other cases, stopped unfinished | over 1.5 | | 5 to 15 | in four, at least |
| **2. Fewer rebuilds at a time, none on slow hosts** (`4140e2d`) | at once | 1.16 | 2.21 | 3.9 | 2 |
| | looking a tenth of a move ahead, not a third | 1.27 | 2.19 | 2.6 | 0 |
| | pieces of 4 packets, windows of 6 | 1.22 | 2.20 | 3.1 | 5 |
| | 19 helpers | 2.25 | 3.97 | 3.7 | 5 |
| | unconfigured | 1.31 | 2.33 | 7.8 | 2 |
| | region, liar | 1.46 | 3.08 | 3.7 | 2 |
| **3. Nobody robbed; a quick hedge** (`e18c63e`) | at once | 1.17 | 2.18 | 2.5 | 0 |
| | Reno, as in the rest of this round | 1.17 | 2.18 | 3.9 | 0 |
| | paced to 93% of the link, not 96.5% | 1.24 | 2.23 | 2.7 | 0 |
| | 17 helpers, no survey | 1.06 | 1.99 | 3.7 | 0 |
| | 19 helpers | 1.18 | 1.90 | 3.5 | 0 |
| | region, liar | 0.82 | 2.45 | 3.3 | 0 |
| **4. Four spares at once; a liar in each** (`e056798`) | at once | 1.21 | 2.69 | 1.7 | 0 |
| | no spares | 1.20 | 2.32 | 3.5 | 0 |
| | no survey, half a move ahead | 1.23 | 2.28 | 3.7 | 0 |
| | 17 helpers | 1.30 | 2.44 | 2.1 | 0 |
| | 19 helpers, 8 spares, 93% | 1.73 | 2.42 | 1.4 | 0 |
| | unconfigured | 1.34 | 2.48 | 6.9 | 0 |
| | region | 0.84 | 2.44 | 2.2 | 0 |
| **5. Spares from the storm's first second; a liar in each** (`7c1d175`) | at once | 1.40 | 2.65 | 2.2 | 0 |
| | 6 spares, no survey | 1.23 | 2.34 | 1.1 | 0 |
| | 6 spares, 0.6 of a move ahead | 1.21 | 2.36 | 1.2 | 0 |
| | 8 spares, 17 helpers | 1.32 | 2.49 | 1.0 | 0 |
| | 8 spares, no survey, half a move ahead, region | 0.93 | 2.44 | 1.0 | 0 |
| **6. Eight spares; the whole calm; seeds 1 to 3; a liar** (about `bf82190`) | at once | 1.33, 1.30, 1.26 | 2.40 to 2.62 | 1.0 to 1.1 | 0 |
| | region | 0.91, 0.97, 1.24 | 2.43 to 2.65 | 0.9 to 1.2 | 0 |

With a liar, the wire's count includes rebuilding its own shelves, which the drill does not count as lost. In the run of 1.40
the departed hosts' last shelf moved at 1.23. I think that a slot had been rebuilt onto the liar and waited among its shelves,
but did not confirm it.

## What won
**Less in hand.** A host held three rebuilds, 90 streams, and a batch took 45 s. As the uploads were full anyway, that only made
queues. It now asks for more when under a third of a move's time is left to read, or when its link stands idle. The simulator
likes that at the target too: 21m50s against 23m20s, on 2,000 hosts.

**Spares at once.** Mending the calm cut its p99 from 2.2 s to 0.5 s, and so made the bar four times harder. In a storm a round
trip meets 0.1 to 0.4 s of queue, and the slowest of eight hosts meets the worst. Hosts now say when their link is full, and a
read of one stripe then asks 16 and takes the first 8. It costs 2 to 3% of the upload, which repair pays: the best heal times, 0.82 and 1.17, came before it.

**A liar costs one helper.** Its pieces stayed in their rows even after its signature had failed, and the slot was then read
from k proved blocks: 100 s for the largest. They are now taken back. One that signs its lies is found from a single stripe.
Its own shelves still exist, so they go after those that do not.

**Small things.** Go probes every idle connection each 15 s, which by arithmetic was 2% of these links. Look-ups timed out
behind a restore's own reads, and failed up to two fetches a run. Repair now starts early for one host's worth of loss.

## What lost
- **Hedging by peers' times** (`b6e71f0`, removed in `4b33825`). It fired in most fetches, too late, and sometimes on a full link of the reader's own.
- **Reno** (`1cd6588`, removed in `89ce551`). I guessed that BBR's small window made a read take many round trips. The median rose from 0.8 s to 0.9 s.
- **More helpers.** They do move fewer bytes, and 17 healed fastest with no liar. But of 23 others, a group has lost one or two, one is slow
  and one may lie. Then the slow one cannot be passed over, and those few shelves set the heal time. It stays a choice, `--helpers`. 23 was not run: one loss more would disable it.
- **More headroom** emptied the upload's queue (a median of 11 ms against 48 to 177), and cost 0.07 of a deadline.
- I expected the downloads' queues to be the trouble. The uploads' were as long.

## A fifth at once
This was never run to its end. In the first three tries, a sixth to a third of the rebuilds were abandoned, mostly with 14 of their 15
shares in. The most endangered groups go first, and their fifteenth helper is a swamped slow host, or a dead one. The keeper saw no
progress, and gave up before the rebuilder had turned to k blocks. It now turns sooner (`bf82190`) and asks no silent host (`6bdd5c6`).

After that, 3,587 of 13,519 slots (1,927 shelves, the largest first) had healed at 4 deadlines, when I stopped it. No honest host had lost a
shelf. An eighth of the rebuilds were still abandoned, the last few of them after turning to k blocks, and repair used 0.41 of the upload.

## Next
1. Patience should follow the work that a rebuild turns out to need, and a slow host should lose a shelf that a quick one could now do.
2. The last host's largest shelves start last and take 40 s. Ordering by deadline less size, across hosts, should shorten that tail.
3. Skip the survey for small shelves. By arithmetic it is 0.18 bytes a byte in the run of 64 KiB files.
