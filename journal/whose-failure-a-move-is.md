# A failed rebuild backs off the host, and not the shelf

- **Problem.** Hosts with no disk could claim to be rebuilding a shelf, one after another, and so keep a chosen group from ever being
  repaired. Separately, with one slow host among a file's last k, rebuilds overloaded that host.
- **Options.** Record each move in the catalog; send signed orders with every ping; check a claim when its move starts; or check it once
  beforehand.
- **Choice.** Claims are checked before the planner hears of them, a failure backs off the host, and a group's last k sources serve two
  rebuilds at a time.
- **Figure.** With that slow host, reads took up to 12 s and the group had not healed after 100 s. Now reads take under 4 s, and it heals in
  about a minute.
- **Since then.** [Turns](a-turn-for-each-shelf.md) replaced the counts of failures, and the planner no longer goes by reported progress.

## False claims to be rebuilding
A host's reply to a ping lists the shelves that it is building. The keeper used to wait a grace for such a host, and then back off the *shelf*.

| option | |
|---|---|
| record each move in the catalog | a second write for every shelf of a storm |
| put the signed label in every ping | a certificate and a signature a beat, for each rebuild |
| check when the move starts, with a short timeout | a false claim still costs the shelf that timeout, once for each key |
| **the host's keeper asks for the labels once, apart from any move** | one call a rebuild. The checked orders go round by gossip |

Only the last was built. We had first meant a false claim to count as an offence, and it does not: an honest host's rebuild may end between
the ping and the request for its labels, and a claim that is ignored needs no penalty. Once a host has failed a shelf, no claim on that
shelf is heeded, so attackers cannot use old orders one after another.

Against 102 such keys, which had only just joined, with 17 of a group's hosts leaving one by one, each seat was repaired before the next
host left, and all 240 files ended with 24 good slots on the hosts that stayed (one run). The machine was overloaded by then, and 61 of the
closing reads did not end within their 8 s.

`shelves_moving` summed every host's last report, so it counted rebuilds that no keeper was left to end, until their hosts forgot them a
deadline later. It also counted, for good, those of hosts that had gone. We infer that these were the 15 moves that never ended in a run
with 40,000 hosts; we did not repeat that run. We then had it count only orders that had been checked and were still valid, on a host that
answers, for a seat that needs repair. A liar can keep such an order alive too, so it now
[counts the keepers' own moves](a-turn-for-each-shelf.md#a-file-that-cannot-be-rebuilt).

## Backing off
A host that fails gets no new shelf for the time allowed for a move. After each further failure in a row it is chosen only as a last resort,
for four times as long, up to a day. The shelf goes to another host at once. Two limits keep a shelf that *nobody* can rebuild from using up
the hosts: after four failures the shelf waits a beat between attempts, and once it comes back to a host that has failed it, the shelf is
backed off as before.

**A wrong step.** We let a holder's in-place repairs follow each other at once too. In the simulator (seed 12) a keeper that could reach
nobody then failed four in-place repairs of each shelf within minutes, and ten were taken from honest holders. An abandoned in-place repair
is again followed by a wait of one move's time, and an order that we cannot deliver to a holder that does not answer our ping counts for
nothing.

## A slow host among the last k
48 hosts, a deadline of 90 s, 16 of a group's hosts killed, and one of the other eight capped at 1 Mbit/s with a queue of 200 kB. One run
each, of eight reads of 500 kB:

| | slowest read | failed reads | the group |
|---|---|---|---|
| before, limits not given | 12.1 s | 1 | 2 shelves of 16 seated after 100 s, one with 19 holes |
| before, hosts told 100 Mbit/s | 9.5 s | 0 | rebuilds gave the slow host up, and left every file a hole, over and over |
| **two at a time**, not given | 3.1 s | 0 | whole, about 65 s after the kill |
| **two at a time**, told 100 Mbit/s | 3.7 s | 0 | whole, about 55 s after |

We had expected to need priorities in the network, or a host that looks for a lower limit than it was given. Neither was built: sixteen
rebuilds each need the slow host's whole shelf, so together they all finish last, and no scheduling cures that. Once the first rebuild has
its seat, the others can do without the slow host.

A challenge's grace does not run while its host is slow and carries load that keepers ordered: a storm, or a rebuild with fewer than d quick
sources. Any host with an unanswered challenge would count as slow, so to qualify it must also have a weak link or late pings. A stalling
host can feign that, so the allowance now [ends after half a deadline](a-keeper-reads-for-itself.md#what-a-storm-excuses).

## Storms
`drill storm`, on four shared cores, one run each. The heavy one has 50 hosts on 1.5 Mbit/s, a tenth of them slow, files of 4 MiB on
average, and 30% lost at once.

| heal time, of the deadline | before | after |
|---|---|---|
| the default storm, seeds 1 to 3, side by side on a very busy machine | 0.86, 1.29, 0.91 | 0.82, 1.09, 0.92 |
| the heavy one, side by side | 6.94 | 6.65 |

Alone, and earlier, the old build took 0.37 and 0.41. The new one alone took 0.47, 0.92 and 0.72, but by then the machine was overloaded, so
we ran them in pairs. A quiet machine should repeat this.

We could not make a storm take a shelf as `stalled`, before or after, in that one or in two with a tenth lost. So only a test shows that the
extra time for challenges is needed. But in the heavy storm one honest host lost a shelf another way: the shelf had a hole, and for two
graces the storm kept the host too busy to repair it. Those graces now run only outside a storm. We did not run that storm again.

## What is left
A new key starts with a clean record. What a host that reports false progress can cost a shelf is now
[bounded by turns](a-turn-for-each-shelf.md), which also replaced the counts of failed in-place repairs. That entry has the later attempts
to make a slow host lose a shelf in a storm.
