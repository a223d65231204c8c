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

## What we got wrong
The queue first served the operator with least under way, and then the oldest offer. An operator whose tickets ended quickly always had nothing under way, so another waited behind its whole queue (B1051). Equals now take turns.
