# Healing a lost region: two attempts that missed the bar

- **Problem.** With all parts together, the loss of a random 5% of the hosts took 1.45 deadlines or more to heal, and honest hosts lost shelves.
- **Options.** We tuned how many rebuilds a host runs, how many helpers and spare sources it asks, packet pacing, congestion control and the
  size of proofs.
- **Choice.** Fewer rebuilds at a time, spare sources for readers in a storm, shorter proofs, and allowances for slow hosts.
- **Figure.** A region healed in 0.81 to 0.87 of the deadline, against a bar of 0.8, and no honest host lost a shelf. The helpers' uploads
  were the limit.
- **Since then.** [One more helper](one-more-helper.md) met the bar. [Turns](a-turn-for-each-shelf.md) replaced the rebuild timeouts that
  are described here.

## The problem
The code, the link scheduler and the choice of sources had each been measured alone. Together, in `drill storm --true-weight
--link 1200kbit`, the loss of a random 5% of the hosts took 1.45 deadlines or more to heal, and most runs took the shelves of honest hosts.

Heal times below are shares of the deadline unless they have a unit. Here are two attempts, both with 15 helpers.
[A third](one-more-helper.md) met the bars for heal time. In the first, every figure is one run on an eight-core machine of its own, with
100 hosts, a deadline of 3 minutes and seed 1 unless it says otherwise. The machines are not all alike. The experimental builds also logged
their bytes by class, and each set of parallel requests. From the third round to the fifth the calm before the storm was halved, so its p99
rests on 92 fetches.

*Unconfigured* means that hosts were not told their links' speeds. A
*load query* is a rebuilder asking all 23 possible helpers how busy they are before it chooses. *Spares* are sources that a reader asks
beyond the k that it needs.

## Where the first attempt ended
At `0d8f03f`, with a liar, on seeds 1, 2 and 3. **The two bars for heal time and the two for bytes are missed.**

| | bar | a region | a random 5% at once |
|---|---|---|---|
| heal time, of the deadline | 0.8; 1.15 | **1.23**, 0.90, 0.88 | 1.22, **1.47**, 1.27 |
| against the baseline's 7.55 to 8.28 (other seeds, four cores, not alternately) | 3.5 times shorter | 6 times or more | |
| fetch p99, s | | 1.16, 1.11, 0.97 | 0.90, 0.93, 0.94 |
| the same, times calm | 2 | 1.32, 1.98, 1.68 | 0.95, 1.27, 1.45 |
| failed fetches; honest hosts banned, or that lost shelves | 0 | 0 | 0 |
| slowest restore, of its link | 0.5 | 0.73 | 0.78 |
| stores acknowledged | 0.25 | 0.99 | 0.96 |
| a host's memory, MiB | 64 | 47 | 47 |

Wire bytes a lost byte, with no liar: **2.14** for files from 8 MiB (bar 2.1, at `7c1d175`), and **2.60** for 64 KiB (bar 2.5, just before
`43029e7`). The latter is at a weight of 0.4, as the proofs of more would fill the links. A host then rebuilds two shelves, all on new
connections.

- The 1.23 is two shelves of the first host to leave, rebuilt onto the last one 2 and 3 s before that left too. The drill seems to have
  timed them from the first loss. That host's last shelf moved after 0.95. The round before had the same, with one shelf.
- The 1.47 is one rebuild that fell back from helpers' shares to k whole blocks, and was abandoned at half a deadline with the slot nearly
  made. The rest had healed by 1.30.
- Keepers now have each host read from time to time, as a routine probe. That raised the calm's p99 from about 0.5 s to between 0.56 and
  0.95 s, which makes the ratio look better: against 0.5 s it would be 1.8 to 2.3. Such a probe can also find the liar before the storm
  does.
- **Unconfigured, no honest host lost a shelf that we saw, but healing does not always finish.** Seed 1 healed in 1.34 in the fourth round.
  Seed 2 twice had one slot left when I stopped it, at 3.6 and at 1.7. A slow host's estimate of its own link varies, so it is given a
  shelf, and then a timeout as long as its low estimate calls for. A host's timeout is now at most that of a host with the median link. That
  is **not shown to be the cure**: in one run each of seed 2, side by side on a busy machine, neither build left a slot behind, and they
  healed in 1.36 (before) and 1.46 (after).

## What holds it back
The helpers' uploads are the limit. At the peak of a storm the kernel counts 0.89 of all links' upload in use, where the dead and slow hosts
leave at most 0.91. Before headers, repair gets 0.58 to 0.60, proofs 0.10 and readers 0.05 to 0.07. At 0.60, the 905 MB of five hosts take
189 s, and noticing takes 8 more: 1.09 deadlines with no tail and no liar. No schedule beats that.

Part of it is the scale. These slots are small and their period short, so proofs take a tenth of the link, where at the target
they take under a hundredth. A keeper could cut a third off them by remembering each file's roots. I did not build that: with 60
million files it would remember too few to matter, and only this drill would gain.

## Honest hosts lost shelves in four ways
| how | what changed |
|---|---|
| Proofs came before all else. A slow host that was catching up on them sent its readers nothing, and failed its probes before any storm | proofs get four fifths against repair, and reads keep their floor (`90038b9`) |
| That fix made this cause worse. Up to 64 open challenges shared 15 KB/s, and the fullest shelves ran out of grace | a host that has answered late is challenged on a 48th of its shelves at a time (`80374cb`, `43029e7`) |
| A host's load counted its rebuilders, so to a reader a slow host seemed the idle one | readers are told only of readers, and the keeper marks as a poor source any host with under a third of the median link (`9df3b7b`, `e18c63e`) |
| Where no other helper is left, a slow helper is overloaded, and probes add to that | in a storm, a slow host has one probe at a time, and slowness is no offence. The complaint stays open for later (`e18c63e`) |

So a slow host that withheld on purpose kept its shelves until the storm was over. That was
[narrowed later](a-keeper-reads-for-itself.md#what-a-storm-excuses).

## The rounds
*At once* means that a random 5% of the hosts are lost together, and *region* that a region's hosts leave one after another. Fetch times are
the p99 in the storm, beside a calm of 0.4 to 0.6 s in rounds 2 to 5 (1.0 s unconfigured).

| | case | heal, of the deadline | wire bytes a byte | fetch, s | honest hosts that lost shelves |
|---|---|---|---|---|---|
| **1. As found** (`eadc350`) | at once, 17 helpers | 1.45 | 2.94 | 5.3 | 4 |
| | five other cases, stopped unfinished | over 1.5 | | 5 to 15 | in four, at least |
| **2. Fewer rebuilds at a time, none on slow hosts** (`4140e2d`) | at once | 1.16 | 2.21 | 3.9 | 2 |
| | asking for more work with a tenth of a move's time left, not a third | 1.27 | 2.19 | 2.6 | 0 |
| | pieces of 4 packets, windows of 6 | 1.22 | 2.20 | 3.1 | 5 |
| | 19 helpers | 2.25 | 3.97 | 3.7 | 5 |
| | unconfigured | 1.31 | 2.33 | 7.8 | 2 |
| | region, liar | 1.46 | 3.08 | 3.7 | 2 |
| **3. No honest host loses shelves; readers ask a spare quickly** (`e18c63e`) | at once | 1.17 | 2.18 | 2.5 | 0 |
| | Reno, as in the rest of these runs | 1.17 | 2.18 | 3.9 | 0 |
| | paced to 93% of the link, not 96.5% | 1.24 | 2.23 | 2.7 | 0 |
| | 17 helpers, no load query | 1.06 | 1.99 | 3.7 | 0 |
| | 19 helpers | 1.18 | 1.90 | 3.5 | 0 |
| | region, liar | 0.82 | 2.45 | 3.3 | 0 |
| **4. Four spares at once; a liar in each** (`e056798`) | at once | 1.21 | 2.69 | 1.7 | 0 |
| | no spares | 1.20 | 2.32 | 3.5 | 0 |
| | no load query, half a move ahead | 1.23 | 2.28 | 3.7 | 0 |
| | 17 helpers | 1.30 | 2.44 | 2.1 | 0 |
| | 19 helpers, 8 spares, 93% | 1.73 | 2.42 | 1.4 | 0 |
| | unconfigured | 1.34 | 2.48 | 6.9 | 0 |
| | region | 0.84 | 2.44 | 2.2 | 0 |
| **5. Spares from the storm's first second; a liar in each** (`7c1d175`) | at once | 1.40 | 2.65 | 2.2 | 0 |
| | 6 spares, no load query | 1.23 | 2.34 | 1.1 | 0 |
| | 6 spares, 0.6 of a move ahead | 1.21 | 2.36 | 1.2 | 0 |
| | 8 spares, 17 helpers | 1.32 | 2.49 | 1.0 | 0 |
| | 8 spares, no load query, half a move ahead, region | 0.93 | 2.44 | 1.0 | 0 |
| **6. Eight spares; the whole calm; seeds 1 to 3; a liar** (about `bf82190`) | at once | 1.33, 1.30, 1.26 | 2.40 to 2.62 | 1.0 to 1.1 | 0 |
| | region | 0.91, 0.97, 1.24 | 2.43 to 2.65 | 0.9 to 1.2 | 0 |

With a liar, the wire's count includes rebuilding its own shelves, which the drill does not count as lost. In the run of 1.40
the departed hosts' last shelf moved at 1.23. I think that a slot had been rebuilt onto the liar and waited among its shelves,
but did not confirm it.

## What won
**Fewer rebuilds at a time.** A host held three rebuilds, 90 streams, and a batch took 45 s. As the uploads were full anyway, that only made
queues. It now asks for more when under a third of a move's time is left to read, or when its link stands idle. That also helps at the
target, in the capacity model: 21m50s against 23m20s, on 2,000 hosts.

**Readers ask spares at once.** Fixes cut the p99 before the storm from 2.2 s to 0.5 s, and so made the bar four times harder. In a storm a
round trip meets 0.1 to 0.4 s of queue, and the slowest of eight hosts meets the worst. Hosts now say when their link is full, and a read of
one stripe then asks 16 and takes the first 8. It costs 2 to 3% of the upload, which repair pays: the best heal times, 0.82 and 1.17, came
before it.

**A lying helper costs only its own shares.** Its shares stayed in the decoder's input even after its signature had failed, and the slot was
then read from k proved blocks: 100 s for the largest. They are now removed. A helper that signs wrong shares is found from a single stripe.
The liar's own shelves still exist, so they are moved after those that are lost.

**Small things.** Go probes every idle connection each 15 s, which by arithmetic was 2% of these links. Look-ups timed out
behind a restore's own reads, and failed up to two fetches a run. Repair now starts early for one host's worth of loss.

## What lost
- **Asking a spare when a request is slower than the others of its fetch** (`b6e71f0`, removed in `4b33825`). It fired in most fetches, too
  late, and sometimes on a full link of the reader's own.
- **Reno** (`1cd6588`, removed in `89ce551`). I guessed that BBR's small window made a read take many round trips. The median rose from 0.8
  s to 0.9 s.
- **More helpers.** They do move fewer bytes, and 17 healed fastest with no liar. But of 23 others, a group has lost one or two, one is slow
  and one may lie. Then the slow one cannot be passed over, and those few shelves set the heal time. The number stays a setting,
  `--helpers`. 23 was not run: one loss more would disable it.
- **Pacing further below the link's speed** emptied the upload's queue (a median of 11 ms against 48 to 177), and cost 0.07 of a deadline.
- I expected the downloads' queues to be the problem. The uploads' were as long.

## A fifth of the hosts at once
The first attempt never ran this to its end. In the first three tries, a sixth to a third of the rebuilds were abandoned, mostly with 14 of
their 15 shares in. The most endangered groups go first, and their fifteenth helper is an overloaded slow host, or a dead one. The keeper
saw no progress, and gave up before the rebuilder had turned to k blocks. It now turns sooner (`bf82190`) and asks no silent host
(`6bdd5c6`).

After that, 3,587 of 13,519 slots (1,927 shelves, the largest first) had healed at 4 deadlines, when I stopped it. No honest host had lost a
shelf. An eighth of the rebuilds were still abandoned, the last few of them after turning to k blocks, and repair used 0.41 of the upload.

## The second attempt
**The bars for heal time and for bytes are still missed.** At `7c05089`, each run on a machine of its own:

| | bar | seed 1 | seed 2 | seed 3 |
|---|---|---|---|---|
| a region, of the deadline | 0.8 | no verdict; at most 1.18 | 0.86 | **1.17** |
| a random 5% at once | 1.15 | 1.20 | **1.26** | 1.17 |
| at once, unconfigured | | | **1.82** | |
| wire bytes a lost byte, no liar: files from 8 MiB; of 64 KiB | 2.1; 2.5 | 2.17; 2.61 | | |

Just before, at `ced1351`, a region took 0.84 and 0.85 (seed 3), and 5% at once 1.13, 1.16 (seed 1) and 1.15 (seed 3). The bulk of the last
runs was about 4% slower. The machines are not all alike, and `7c05089` asks for spares sooner; I could not tell which it was. What did
change is the tail: in the five of these last runs that were given their links' limits and left a log, no lost shelf set the heal time by
coming long after the rest.

- **The 1.17 is no straggler.** The whole storm was slow: a host healed every 41 s, not 36. By the keeper's log the last shelf moved at 1.02. The
  rest is the drill's polls, which took up to half a minute, so I take it that the machine was short of processor. Seed 1's polls were slower
  still, and its run [never ended](#a-storm-that-did-not-end).
- **The 1.82 is one shelf, and my doing.** The rest had healed by 1.44, and all but two by 1.33. A rebuild of 1 MB crawled, was more than half
  done at 147 s, and so got twice the timeout (below). It was abandoned at 294 s, and the next host took 25. I suppose that the first was
  a slow host whose limit had not been found. Two earlier runs of that seed finished in 1.29 and 1.34.

### Where the upload goes
From a capture of packets at the peak of a storm, before any change, as shares of all links: repair's own packets 0.63, proofs and
heartbeats 0.10, readers 0.08, acknowledgements 0.03 (one for every packet), resent packets 0.02, and requests and handshakes 0.02.

That is the peak. Over a whole storm the uploads ran at 0.83 of a possible 0.90, and shares at 0.55: a fifth of the hosts were under 0.8
while most were full. Now it is 0.86 and 0.59.

### What won
The experimental builds logged every set of parallel requests, which showed at once what the keeper's log never had.

**The worst tails were one bug.** The drill's liar is also slow, so a spare helper often finished before it. Its first shares were used, its
false signature never came, and the slot was spoiled. One stripe was then checked, and if that missed the liar, or another batch had caught
it already, the slot was read again from k blocks. Now every source is checked (`a02e11d`), and a share counts only once its helper has
signed (`c63ee88`). In a test, that took the traffic from 10.4 bytes a byte down to about 2. With only the first fix, a region took 0.79,
0.80 and 0.95, each with a shelf half a minute or more behind the others. Those runs did not log their requests, so the cause there is
inferred.

**Shelves were seated on the liar** between its first failed probe and its ban, and then waited behind all lost ones. Three runs read 1.35,
1.50 and 1.50 where the departed hosts' last shelf had moved at 1.07, 1.21 and 1.21. A failed probe now ends a move to that host
(`ced1351`). A banned host is also asked last (`57a03d9`), and its shelves wait while lost ones keep half the hosts busy (`c4751fc`). I
first did that with a timer, which every daily loss would have set again.

**Abridged proofs** (`df5dbfd`). The other slots' roots are a third of a proof. The first attempt would not keep them in the keeper,
rightly: they would not fit. But the host can send its own slot's root, and the keeper need only keep one 16-byte digest of those for each
shelf. Proofs fell from 0.10 of the links to between 0.075 and 0.10, in four short captures. One challenge in eight is in full. I let the
keeper draw that anew for each try, so a host that stalled got a second chance of the shorter proof, until a review found it (`6b82ede`).

**The order of repairs** (`c53bf32`, `db7d245`). A large shelf is queued as if it had been lost up to a grace earlier, and the shelves of
one group start apart, as they have the same helpers. Nothing is rebuilt in the region that is going down. The load query waits for new
connections, and a helper's last slow reply is not held against it (`bb1b66e`). These went in together, and were not measured apart.

### What was tried
At a weight of 3, a short calm, seed 2, at once, with a liar: about 400 MB. One run each, two or three at a time on a machine at a load of
100 or more. Gaps under 5 s are noise.

| | heal, s | fetch p99, times calm | |
|---|---|---|---|
| no load query | 107 | 1.5 | more hosts stood idle |
| and pieces of 4 packets, windows of 6; of 10 | 113; 107 | 1.6; 1.4 | a tenth as much resent, and no quicker |
| a load query, windows of 6, slowness forgotten | 117 | 2.7 | the queue moves to the download |
| a load query, windows of 6, Reno | 106 | 3.6 | |
| groups spread, slowness forgotten, windows of 4 | 104 | 1.7 | |
| and five times as much work in hand | 107 | 3.2 | the extra requests queue at the busiest helpers |
| groups spread, batches of 650 KB | 188 | 3.9 | 116 but for that bug |
| groups spread, 17 helpers | 98 | 1.5 | |
| groups spread, paced to 94.5% | 109 | 1.3 | the busy links still ran at 0.99 |
| groups spread, slowness forgotten, a longer load query | 101 | 2.0 | kept |
| all that was kept by then, connections kept for 105 s, and: delayed acknowledgements; twice as much work in hand | 97; 99 | 1.8; 1.8 | still one acknowledgement a packet |

*Pieces* and *windows* are the pacer's unit of sending and TCP's receive window, in packets. *Groups spread* means that the shelves of one
group start apart, and *slowness forgotten* that a helper's last slow reply is not held against it. These were switches in experimental
builds, and have no commits. My wrong guesses were that narrow windows, and then BBR's pacing, kept idle helpers from going faster. Neither
helped. I now think that it is the rebuilder's download, which is shared evenly among its streams.

Skipping the load query for small shelves (`eed3b10`) should by arithmetic have saved 0.15 bytes a byte on 64 KiB files. Two runs gave 2.56
and 2.61, against 2.60.

**The number of helpers cannot be chosen for each rebuild:** a share's size is fixed when the file is encoded. With 17, at once took 1.10
and 1.14, and a region 0.82, so it is a few hundredths better. But with a fifth lost, 4,279 slots had healed at 4 deadlines, against 6,064
with 15 a little sooner, and over half the bytes were whole blocks. I stopped it there. The default stayed 15.

### A fifth of the hosts at once
It now runs to its end: **5.76 deadlines** with a liar (about `db7d245`, on a busy machine), and **5.57** without (`c4751fc`). The 5%
storm's pace, on the links that are left, would give 5.3. No honest host lost a shelf, no fetch failed, and stores were refused (0.03 were
acknowledged). The worst-hit groups mostly went first: files that lacked 7 to 10 slots healed in a median of 40 to 190 s, and those that
lacked one in 932. Those that lacked 11 took 395, as they need k blocks.

A group with fewer than 15 quick helpers now rebuilds only as many shelves from k blocks as it takes to have 15 again. Those came to 2% of
the bytes. In a storm a rebuild that is half done gets twice the timeout (`7d3cd40`). Two rebuilds of about 7,000 were abandoned for their
time in the first run, and none in the second, where it had been an eighth. That longer timeout is also what cost the 1.82.

### Next
1. The timeout should compare a rebuild's pace with that of the others in the same storm. That would spare the rebuilds when a fifth of the
   hosts are lost, and still end the slow host's.
2. A host's pacer counts some 5% less than the kernel does, so a queue stands on every busy upload, and packets are resent that were only late.
3. The new host could copy what an abandoned one had finished.
4. At this scale the links allow about 1.06 at once, and 0.73 for a region, with no host ever idle. The rest must come from fewer bytes.

## A storm that did not end
Twice `drill storm` went on with every slot healed, and two runs of the baseline did so for four and six minutes before they ended. The
fault was the drill's. It ended a storm only if, just after a poll of all files, none was unreported. But stores go on, one every three
seconds, and a poll took up to half a minute. So it polled again and again, until one happened to fall between two stores. Files stored
meanwhile are now left to the next poll.

`drill storm --store-share 0.05 --mean-size 128KiB --give-up 4 --seed 1` shows it. One run each:

| | ended, in deadlines | fetch p99 against calm | wire bytes a lost byte |
|---|---|---|---|
| before | 4, by giving up, and with no error | 2.45 | 3.17 |
| after | 0.8 | 3.26 | 2.60 |

A storm's figures run until it ends, so the idle time diluted them. Heal times were not touched: each slot has its own clock. The two runs
for wire bytes at `7c05089` went on for 5 s at most. One poll is still counted as part of the storm.

With the fixed drill, at 6ad18af and on quick cores, a region took 0.81, 0.87 and 0.83, and 5% at once 1.15, 1.16 and 1.15. No fetch p99 was
over twice the calm. Nothing in repair's pace had changed since the second attempt, which suggests that its 1.17 and 1.26 were slow
machines.
