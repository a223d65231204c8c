# Fetches that timed out with most slots sound

- **Problem.** In 6 of 56 fault runs a fetch timed out, although 8 to 21 of its slots were sound.
- **Options.** Blame the overloaded test machine, as we first did; or trace every slow read.
- **Choice.** We traced them, and fixed five causes in the client: unbounded stores, contended locks, the rule for late requests, a lost
  location and too many handshakes.
- **Figure.** In a flood of stores the p99 of fetches went from 17.4 s to 7.1 and 7.6. With 16 trickling hosts, the slowest fetch went from
  131 s to 3.4 s.

## The problem
On four-core machines, 6 seeds of 56 of `drill promises` had a fetch fail with 8 to 21 sound slots, and one saw no
proof for 6.9 s of a flood of stores. We had put it down to the processor. To see, we ran seeds on two and three cores with a build that
counted each process's calls, handshakes and processor time by the second, and printed every request of a read that took over 4 s. There
were five causes.

## A flood starved its own client's fetches
In a flood a read of 1 KiB took 7 s, from all eight hosts alike. The time went in the client, which had up to 8,700 goroutines and began
1,100 handshakes a second. Only memory bounded its stores, and 900 files of 16 KiB fit, with 24 connections each. Each call that was waiting
on a keeper also pinged that keeper. A late ping made the client throw its ticket away, and the slots were sent again.

Three floods and no other fault, on two cores; one run each:

| tickets of small files that a client may hold | flood's stores acknowledged, of 2,700 | fetches meanwhile: median, p99 |
|---|---|---|
| any number | 704 | 4.7 s, 17.4 s |
| 32 | 761 | 4.1 s, 15.8 s |
| 32, but 4 while many goroutines wait for a core | 1,408 | 1.6 s, 8.6 s |
| 32, but 2 while a quarter as many wait | 1,392 | 1.2 s, 8.4 s |
| as the third, with shared pings and the changes to reads below | 1,028 | 2.3 s, 12.8 s |
| the same, with 5 ms between tickets beyond the four | 1,421 | 1.9 s, 9.6 s |

I expected the plain limit to do. It did nothing, as 32 tickets are 768 uploads. The last four rows may differ only by noise. We chose the
last, with 2 ms between tickets, so that it allows 500 tickets a second. A batch of small files takes in more files while it waits, so
waiting also makes less work.

The gap in proofs was not real: the drill's own request for the count of proofs was starved in the same way. The count was 66,180 before it
and 84,210 after: 2,600 a second.

## One client stood still beside another that did not
In later seeds one client's fetches took 12 s while those of another in the same process took 2. A lock's holder can wait seconds for a
core, and everybody who wants the lock waits too. In the floods above, goroutines waited 1,500 s in all for the lock on a client's
measurements of its link, most of it because of the new rule below, and 320 s for its pool of connections. The measurements now have no
lock, and the pool closes connections without holding its lock. The p99 of fetches in a flood went from 11.5 s to 7.1 and 7.6.

## Each request that hung extended the others' timeouts
The time that a request is allowed follows from its share of the client's link, and requests to silent hosts counted as sharing the link. So
the more of them hung, the longer each was allowed. A trickling host also kept the link from seeming idle, and inflated the reader's estimate of
latency. This happens with no shortage of processor. Under a fake clock, 200 readers share a client, and the 16 hosts that it knows best
turn bad. The slowest fetch of 32 KiB, as the median of 20 runs before and 80 after:

| the 16 hosts | round trip | before | after |
|---|---|---|---|
| silent | 100 ms | 17.7 s | 3.0 s |
| trickling | 100 ms | 131 s | 3.4 s |
| trickling | 500 ms | 464 s | 31 s |

Now a request is also measured against those of other fetches that began later and are done. A host that sends only a few bytes still counts
as silent, a reader allows for 2 s of latency at most, and each spare source that is late makes the reader ask two more. The last row is
still slow: nothing finishes there, so only the rule for an idle link applies.

## A reader that switched to a better location lost both locations
A reader with few sound sources leaves them when a keeper knows of more. It counted the location that it had left as failed, and forgot the
better one, to ask for it again. If keepers had changed their minds, the fetch ended in `context canceled`. That was seed 649. Also, a file
with several copies gave each copy one second, in which a slow round trip could never finish.

## Paused hosts resumed to a backlog of handshakes
Every read of a frozen host began a handshake, and all fell due when it woke. A client now has eight under way with one peer at most.
That was not enough. When 25 hosts come back at once, the rebuilds that were begun for them fill a small machine for ten seconds. The drill's one
process holds every client, the ledger and the liars, and has three threads to the hosts' hundred. It got about a fifteenth of three cores.
The proxy that delays the slow host runs in that process too, which is probably why that honest host loses shelves.

Seed 605 on three cores broke `readable` or `not-robbed` in five runs of six, on five versions. It kept every promise with the nodes at
`nice 10`, and again with four times the threads in the drill: one run each, whose longest fetches with k sound slots took 6.3 and 3.6 s.

So what is left is mostly the drill's own. In seeds 866, 883, 886 and 887, on slower machines, its clients took 10 to 15 s while the
gateway, which is the same code in a process of its own, mostly took under 3. The ledger's sweeps took up to 12 s and not 0.2, so the check
was coarser too. The clients and the sweeps queue to write the drill's record, whose lock is now four fifths of all the waiting. More
threads and `nice` did not help in a flood on two cores.

## What it costs
| | before | after |
|---|---|---|
| `drill files` on 8 cores, three runs: small stores a second | 584 to 629 | 511 to 691 |
| small fetches a second | 1,815 to 2,045 | 1,516 to 1,972 |
| their p99 | 36 to 44 ms | 43 to 59 ms |
| `drill links`, one run: a restore's share of the link | 86.8% | 88.2% |
| a store's | 92.7% | 92.1% |
| p99 of a fetch with slow hosts | 606 ms | 520 ms |

## A look-up behind our own reads
In one storm of about fifty, a fetch failed with "no keeper could answer in time", while the keeper's log showed nothing amiss. A fetch
retried only for its first three seconds, which one slow look-up uses up, so it gave up after two. We infer that the fetch was part of a
restore, and that both look-ups lost packets on the link that the restore's own reads had filled. Storms with 25 restores and short queues
did not bring it back. A fetch now asks up to four times more, if its client was receiving meanwhile. The price is that a busy client takes
longer to report keepers that are really silent.
