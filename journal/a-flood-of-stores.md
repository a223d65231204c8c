# In a flood, offers wait at the keeper

- **Problem.** With five times more stores offered than the hosts' links could take, fetches took 17 seconds or failed, and 0.6 stores a second were acknowledged where the links take 20.
- **Options.** Hosts refuse uploads; the keeper bounds the tickets that are on their way; the keeper paces them.
- **Choice.** The keeper does both, by the download link of a typical host (`intake/sending.go`).

## Why hosts cannot do it
A host already gives stores the least of its link. But it paces what it reads, and an upload's first window has crossed the link by then. Hundreds of those overflow the queue, which drops readers' requests too.
And if each of 24 hosts takes other uploads, no store ends.

## What we built
- **A bound** of a second and a half of link on the tickets that have not begun their commit. It clocks itself, whatever their sizes. A ticket counts for ten seconds at most.
- **A pace** of three quarters of the link. With the bound alone, a host that is in every keeper's open group is always full.
- **No operator can use either against another.** A ticket delays the next by a second at most, the operator with least under way goes first, equals take turns, and one always leaves room for the next.
- An offer that has waited 15 seconds is `busy`. If most hosts know no limit to their links, nothing waits.

The price is in a small swarm: stores get less than half of the sum of its links. An operator whose link is no faster than a host's never meets that.

## Figures
`drill links --cases flood`, with hosts at 4 Mbit/s. These are single runs on three cores, which the drill itself filled: a round trip to an idle keeper took 250 ms.

| | fetch p99 against calm: long-lived, fresh | stores acknowledged a second |
|---|---|---|
| before | 41, 28 | 0.6 |
| the bound alone | 5.7, 5.7 | 4.0 |
| the bound and the pace | 4.7, 3.8 | 6.4 |

On a quiet machine, with cores to spare, the last gave 1.45 and 2.02 at worst in three runs, and 9 stores a second. We did not run the bound alone there, so the pace may not be needed for the bar.

## When the processor is short
One run gave 4.59 times calm, and we blamed its processor. There were two causes. One is that [nothing was paced until a group had been sealed](bugs/b1302-a-young-swarm-did-not-pace-a-flood.md).
The other is the processor, which the drill shares among all hosts, the operators that flood, and the links themselves. These are seeds 7104 to 7106 on a quiet machine, with 40 s of flood, and the worse of the two kinds of fetch:

| cores | idle | fetch p99 against calm, before that fix | after it | stores a second after it |
|---|---|---|---|---|
| 8 | 35% | | 1.7, 1.2, 1.3 | 8.2 to 8.7 |
| 6 | 22 to 25% | 23.0, 1.5, 1.7 | 2.3, 1.5, 2.0 | 8.1 to 8.3 |
| 4 | 7 to 11% | 4.6, 3.0, 3.0 | 5.2, 2.7, 4.4 | 6.9 to 8.0 |
| 3 | 5 to 10% | | 9.5, 7.1, 6.4 | 2.8 to 5.0 |

So stores give way to a short processor too late. Hosts take the delay for a full link and lower their stated rates, which slows the tickets, but in one trace that took 25 s.
On two cores fetches failed. There the calm alone takes 0.8 of a core, and the flood's operators 0.5 more even if nearly all of their stores are refused.

**Pacing by the delay of pings** was built, and is on the branch `pace-by-ping-delay`. Tickets come up to four times more slowly when most hosts answer over 20 ms later than at their best.
In one run on four cores the p99 went from 4.0 to 3.0 times calm, and stores from 6.8 to 4.8 a second. It was not kept. A keeper whose route has lengthened would slow its stores for ten minutes, as it did in the drill,
and we did not measure what it does to stores in a storm.

## Giving way to strained hosts
We had thought that to admit fewer stores could not help on two cores, since only 1.6 a second were taken. A build that refused them all had a p99 of 1.9 and 2.2 times calm, against 22 and 15.
To refuse at once when over 16 offers waited was worse (45 and 24). With hosts that never doubted their links it was 13 and 11.

So the delay of pings was then used, but only while 16 offers wait, and far more strongly: the pause between tickets doubles each second, up to 8 s, while most pings are 50 ms late.
These are single runs on a shared machine, with 60 s of flood on three cores. Each figure is for the long-lived client and for fresh commands.

| seed | | median fetch, ms | p99, times calm | stores a second |
|---|---|---|---|---|
| 7104 | before | 631, 1,696 | 5.9, 7.4 | 3.3 |
| | after | 264, 671 | 5.3, 5.3 | 1.1 |
| 7105 | before | 786, 3,451 | 6.2, 8.9 | 2.5 |
| | after | 268, 614 | 4.1, 5.1 | 1.1 |

On two cores the p99 was 11 and 24 times calm in two runs, and in a third a fetch failed. In a trace, pings took 2 s within the flood's first seconds, before any pause, and stayed late at one ticket in 8 s.
The drill's links run on the same cores, so hosts had taken the delay for a full link, and cut their own rates to an eighth.

On five cores, in one run each, the p99 went from 2.4 and 4.8 times calm to 1.1 and 2.1, but stores from 7.8 a second to 0.8. So the pause gives up far more than it need. It was not run on more cores.

## Why the pause was undone
These are seeds from 7104, with 60 s of flood on three cores of a busy machine. Each p99 is the worse of the two kinds of fetch. No fetch failed in any run, and none met the bar of 3.

| | fetch p99, times calm | stores a second |
|---|---|---|
| no pause | 12.9, 18.5, 12.3 | 2.0 to 2.4 |
| the pause | 4.2, 6.0, 4.9 | 0.8 |
| at most 1 s, not 8 | 15.2, 13.5 | 2.2, 2.5 |
| only while 96 offers wait, not 16 | 14.3, 6.4 | 4.3, 4.0 |

It did not slow one `put`, or eight at once, on 30 real hosts that shared those cores: 32, 44 and 30 s with it, against 37, 44 and 39 s.
But a ping cannot show where it waited. On fake time, 80 ms more on the keeper's link failed 43 of one client's 64 stores, which otherwise take 10 s. Any upload beside a keeper can add that much.
Failed stores in plain use are worse than slow fetches in a flood on too few cores.

## What we got wrong
The queue first served the operator with least under way, and then the oldest offer. An operator whose tickets ended quickly always had nothing under way, so another waited behind its whole queue (B1051). Equals now take turns.
