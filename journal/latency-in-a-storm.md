# Readers' latency in a storm, and where the uploads go

- **Problem.** In the first valid run of [the target's storm](the-targets-storm.md), fetch p99 was 11 times that of the calm. A heal time counts only up to 2.
- **Options.** A wider margin under the link's limit; paying for a window before it is opened; paced handshakes; smaller reads from the kernel; larger windows and pieces; fewer spare requests.
- **Choice.** The first four, and fewer rebuilds at once.
- **Figure.** The p99 went from 3.8 s to 0.64 s, and the heal time from 0.89 to 0.85 of the deadline. Most of this was [later replaced](asking-as-the-link-has-room.md).

## How we knew
A script sampled each link's bytes and queue from `tc`, and a temporary log line showed every request of every race. Uploads that were paced to 0.965 ran at 1.00, with queues of 100 ms and more.
Downloads had up to 500 ms. A reader's request and all its acknowledgements wait in both, and a reply takes two or three such round trips. The worst fetches came when all hosts opened connections at once.

Three seconds of packets, in the middle of a storm, with windows of three packets:

| of all that the hosts sent | |
|---|---|
| data to hosts, with its headers | 0.82 |
| the same data again, though none was lost: the kernel probes a window that stays shut | 0.03 |
| acknowledgements, one for each packet | 0.04 |
| restores, which ask for 0.03 | 0.04 |
| small fetches, which ask for 0.02 | 0.045 |
| keepers | 0.02 |

## What each change gained
All are `drill storm --target --random 0.05 --over 0 --seed 1 --calm 0.4`, once each, on eight cores of a busy machine. Like runs differ by about 0.02 in heal time. The p99 is the fifth slowest of about 410 fetches, so it is rough.
That of the calm was 260 to 290 ms wherever the slow hosts had finished their first proofs. Margins are the share of the limit that repair is paced to.

| | change | window, packets | margin up; down | heal | p99, ms | wire bytes a lost byte |
|---|---|---|---|---|---|---|
| 1 | none | 3 | 0.965; 0.965 | 0.89, 0.88 | 3,835, 3,057 | 1.40, with the roll call |
| 2 | windows are paid for first; dials wait; two large rebuilds and not three; [fewer stand-ins](what-helpers-read.md) | 3 | 0.93; 0.93 | 0.88 | 1,297 | 1.32 |
| 3 | as 2 | 10 | 0.93; 0.965 | 0.90 | 1,675 | 1.28 |
| 4 | as 3, with pieces of six packets | 12 | 0.93; 0.965 | 1.05 | 2,395 | 1.58 |
| 5 | as 2, the largest shelves strictly first, and scrubs out of step | 5 | 0.93; 0.965 | 0.84 | 1,066 | 1.24 |
| 6 | as 5, and a stand-in for any helper that seems 1.5 times as slow | 3 | 0.93; 0.965 | 0.86 | 1,134 | 1.29 |
| 7 | as 5, and a stand-in from 1.2 times | 5 | 0.93; 0.88 | 0.86 | 701 | 1.24 |
| 8 | as 5, and a small fetch asks 3 spare hosts and not 8 | 4 | 0.93; 0.88 | 0.83 | 993 | 1.23 |
| 9 | as 5 | 5 | 0.93; 0.90 | 0.85 | 943 | 1.23 |
| 10 | as 9, and the second rebuild begins at a random time | 5 | 0.93; 0.90 | 0.86 | 893 | 1.24 |
| 11 | as 10, and replies are read from the kernel a piece at a time: **kept** | 5 | 0.93; 0.90 | 0.85 | 642 | 1.25 |
| 12 | as 11, without the random time | 5 | 0.93; 0.93 | 0.85 | 983 | 1.27 |

On another machine, whose cores were often taken away, three storms ran side by side with the fewer stand-ins. With none of the other changes the storm took 0.87 with a p99 of 1,267 ms; as in row 2, 0.91 and 1,008; and with pieces
of four packets and windows of eight, 0.94 and 1,946. So some of row 2's gain may belong to the stand-ins, and its changes were not timed apart. The wider margins apply only to links under about 7 Mbit/s.

## Wrong guesses
- **Larger pieces and windows** save acknowledgements, but all windows together are the queue. The queue made requests late, and hedges then wasted 15% of the shares.
- **A wider margin should empty the download's queue,** and did not. The transport read ahead, so each read opened a whole window. A rebuild's streams take turns, and so all did that in the same round.
- **Overloaded helpers seemed to make the tail.** Nearly all ordinary helpers sent within 15% of the mean, and more stand-ins only raised the bytes read, from 4.1 to 4.8 for each one sent.
- **Hosts in step.** The random start did not remove the lull after the first shelves. It was kept because the four slowest fetches of row 12 came when all second rebuilds began.

## The bottleneck now
Of row 11's 102 s, the floor is 54.

| | seconds |
|---|---|
| shares that were needed, on 95 full links | 54 |
| five slow hosts and the liar, which help with next to nothing | 3 |
| headers, acknowledgements, resends, handshakes, hedges and the liar's shelves | 13 |
| operators | 10 |
| keepers | 3 |
| noticing the loss, which takes five beats, and connecting | 7 |
| the pacer's margin, and lulls | 7 |
| the tail, the last proof and the drill's poll | 5 |

At the target a beat is a third as much of the deadline, a shelf a sixth as much of a link, and no window is narrow. Fewer spares for small fetches would give 3 s, at a cost to their p99.

## On fresh seeds, and what it costs
Three fresh seeds took 0.90, 0.84 and 0.86, with a p99 of 3.8, 3.0 and 2.2 times the calm. So row 11 was one of the better runs, and the goal of 2 is not met.

The margins cost the storm of small files (`--true-weight --link 1200kbit --liar`). One run had taken 1.06, and three now took 1.16 to 1.23 on another machine, with 1.46 to 1.51 wire bytes where there had been 1.41.
Other changes lie between those builds, and the causes were not separated. Short shares lose most by paying for a window first. A storm of 40 hosts with a deadline of one minute, on three busy cores, went from 0.92 to about 1.5.
It sent four times as much to the keeper, and why was not traced.

## The test bed
The storm needs five cores for the swarm, and about two more for the kernel, the delay and the drill's polls. On eight it lost no packet in any run. But several of the slowest fetches waited as long for the keeper, whose link has no cap,
so some of that p99 is a wait for a core. The storms that lost packets had twice the packets on ten cores each, so they were short of processor by this measure. Whether one `ifb` device would also have been a limit was not tested.

## A question for real machines
On one machine, a hundred hosts share eight cores, links have 2 Mbit/s, round trips are scaled down to 4 ms, and disks are memory. So that storm cannot say what a real delay and a cold disk add to heal time,
nor how much of its cost comes from slow links. Sixty machines with a host each are the fewest on which 5% is three hosts, and a group's 24 are well under half.

### The answer
Two storms ran at c583c1ac on 60 two-core virtual machines, once each, with the target's weight and mix, a liar, and three slow hosts that were not told. Links had 20 Mbit/s, so that a shelf was an 84th of what one sends in the
deadline of two minutes, as at the target. Round trips took 60 ms. Shelves were dropped from the page cache every two seconds, and disks were capped at 29 MiB/s, which is to that link as a hard disk is to the target's.
Three hosts were frozen at once.

| | disks capped in bytes | and at 150 operations a second |
|---|---|---|
| heal time | 0.78 | 1.07 |
| fetch p99, calm and storm | 246 and 657 ms: **2.7 times** | 2,131 and 2,769 ms: 1.3 times |
| slowest restore; stores acknowledged | 0.69; 0.94 | 0.57; 0.93 |
| failed fetches; honest hosts banned | 0; 0 | 0; 0 |
| honest hosts that lost a shelf | **1** | **1** |
| disks of four hosts, each second: reads, MB read, writes | 123 to 137, 14 to 16, 31 to 40 | 115 to 136, 9 to 14, 17 to 36 |

Neither counts, as each took a shelf from an honest host. In the first that was a slow host, which failed a keeper's read near the end. In the second it was an ordinary host, whose proof took over the grace
of 20 s while the disks were at their cap: proofs go first on a host's link, but not on its disk. Both have [since been fixed](hard-disks.md).

So delay and cold reads added nothing that faster links did not make up for, and seeks are the next bottleneck. A host's disk read about six times what its link can carry, counting the scrub,
readers and the kernel's read-ahead. The cap charges a seek for every read, even one that follows on from the last, and gives a fifteenth of the seeks that a deadline has at the target. But a host there moves 75 times the bytes.
No real hard disk was measured, and the forecast has no term for seeks.
