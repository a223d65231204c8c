# Asking for shares as the link has room

- **Problem.** [The target's storm](latency-in-a-storm.md) took 0.84 to 0.90 of the deadline, with a fetch p99 of 2.2 to 3.8 times the calm. So no run counted, and the forecast admitted only 1.8 PB.
- **Options.** Readers that ping first; narrower margins; a gate on a rebuild's requests; paying for bytes when they arrive; one packet at a time; more rebuilds at once; fewer spares; senders that pace by delay.
- **Choice.** The gate, paying on arrival, single packets, the narrow margins that those allow, and half the spares.
- **Figure.** On one seed, 104 s became 93.5, and the p99 about 350 ms where the calm's is 210 to 310.

## How we knew
We traced every request of the slowest fetches, and sampled each link's queue. The slow replies came from hosts that had just begun a second rebuild, and had 200 to 500 ms queued in their downloads.

One rebuild's 16 helpers offer a host about 0.65 of its link, and two offer 1.3. Reading slowly holds them back only once 32 windows have filled. With the link at 1.0 and the reader at 0.9, that takes nine seconds,
and the excess waits in the modem meanwhile. Shut windows then cost acknowledgements and resends, and hold paced bytes in the senders' kernels, which leave later in bursts. The wide margins had only hidden part of this.

## What each change gained
All are `drill storm --target --random 0.05 --over 0 --seed 1` with a short calm, once each, on copies of one filled swarm that took no stores. They had eight cores of a busy machine.
Like runs differ by about 2 s. The p99 is the fourth slowest of 380 fetches, and on eight cores some of it is a wait for one. So the queue is the better guide: that of the 90th host in a hundred, averaged over the storm.

| | change | heal, s | fetch p50; p99, ms | queue up; down, ms | wire bytes a lost byte |
|---|---|---|---|---|---|
| 1 | none | 104, 104 | 261, 239; 822, 665 | 67; 112 | 1.22, 1.25 |
| 2 | narrow margins, Reno, and a reader pings 16 hosts and asks the first 10 to answer | 98.7 | 322; 1,642 | 43; 162 | 1.23 |
| 3 | as 2 with no spares, and three rebuilds at once | 102.7 | 431; 1,461 | 70; 213 | 1.32 |
| 4 | narrow margins, Reno, 4 spares, and requests wait for room | 98.2 | 246; 857 | 46; 219 | 1.24 |
| 5 | as 4, and they go further apart on a busy link; stand-ins a little sooner | 95.2 | 205; 665 | 32; 135 | 1.20 |
| 6 | as 4, further apart, and bytes are paid for on arrival | 96.3 | 187; 643 | 31; 89 | 1.19 |
| 7 | as 6 with no gate | 100.5 | 292; 1,671 | 62; 277 | 1.25 |
| 8 | as 6, with a shorter memory of how busy the link is, and keepers that notice 2 s sooner | 95.0 | 185; 664 | 40; 101 | 1.21 |
| 9 | as 8, and one packet at a time: **kept**, for repairs alone | 96.8 | 183; 635 | 3; 18 | 1.22 |

Row 9 costs a fifth more processor time. Its slowest fetches waited for the test bed, which delays packets in the drill's own process: a round trip between two addresses with no cap took 86 ms at the p90, where it should take 4.
These ran on an idle machine, on another copy that took stores:

| | cores | heal, s | fetch p50; p99, ms |
|---|---|---|---|
| **as kept** | 16 | 93.5 | 146; 347 |
| paced to 0.985 and not 0.965, with 2 spares | 8 | 91.7 | 252; 850 |
| that, with sooner stand-ins and closer requests | 16 | 91.6 | 172; 648 |
| that pace and those spares, with a gate twice as loose | 8 | 95.3 | 265; 1,588 |
| the same two, with the second rebuild a move sooner | 8 | 94.2 | 241; 1,830 |
| the same two, with no poll of the helpers' queues | 10 | 94.7 | 173; 458 |

So two more seconds can be had, but not with the p99. In an earlier set of four, side by side, the storm took 106.9 s as it was, 103.9 with one spare, 100.9 with narrow margins too, and 98.7 with Reno as well.

Three small changes to readers came with row 4, and were not timed apart. They ask 4 spares and not 8 if a block takes a host over half a round trip. While links are full they do not prefer the first k hosts.
And they dial a host again as soon as they have hung up on its spare: the same hosts had been losing every race, since each loss cost them their connection.

## Wrong guesses
- **A ping should find the hosts with no queue.** It saved 3 s of spares, but queues formed between the ping and the read, and with few spares one such host set the time.
- **Paying on arrival should make a gate needless** (row 7). It ends a queue sooner, but only asking for less prevents one.
- **Room alone should do** (row 4). A request shows its effect after about 0.4 s, by when six more had gone.
- **Delayed acknowledgements** (`TCP_QUICKACK` off) changed nothing: 2.6% of the bytes either way.
- **More rebuilds at once** fill the uploads (0.93 and not 0.91), but keepers then take them for slow, and order duplicates.

Senders that pace each stream by its round trip were not built. They would need Linux at every helper.

## On fresh seeds
Three storms of each kind ran side by side at 43169a09, on ten or eleven cores each. All six met every condition.
A fourth storm shared the machine during their calms, and may have raised the first two calm figures. Against the quietest calm, the worst p99 is 1.64 times.

| | heal time | p99 in the calm, ms | in the storm |
|---|---|---|---|
| 5% at once | 0.80, 0.82, 0.81 | 401, 386, 291 | 329, 378, 384 |
| a region | 0.56, 0.59, 0.51 | 298, 294, 266 | 422, 428, 437 |

One storm of large files, on eight cores of which about 40% were being taken away, had healed only two thirds of its slots after 1.2 deadlines, at 1.74 wire bytes for each. The old build was not run so starved.

## The bottleneck now
Of the nominal uploads, 0.57 are shares that were needed, 0.12 other bytes between hosts, 0.08 go to operators, 0.03 to keepers, and 0.20 are unused.
By the traced runs, the unused part is the first 5 s, the tail, the slow hosts, the pacer's margin, and helpers that have less to send than others, in roughly like parts.
