# Whose failure a move is

**The problem.** A host could say that it was building a shelf, and the keeper waited a grace for its order and then made the *shelf* wait. Diskless keys
taking turns kept a chosen group from ever being repaired. And honest hosts paid for load that keepers had put on them: with one slow host among a file's last k,
reads took up to 12 s, and the group had not healed after 100 s. **Claims are now checked before the planner hears of them, a host's failure backs off the host,
and a group's last k sources serve two rebuilds at a time.** Reads took under 4 s, and that group healed in about a minute.

## Claims
| option | |
|---|---|
| record each move in the catalog | a second write for every shelf of a storm |
| put the signed label in every ping | a certificate and a signature a beat, for each rebuild |
| check when the move starts, with a short timeout | a false claim still costs the shelf that timeout, once for each key |
| **the host's keeper asks for the labels once, apart from any move** | one call a rebuild. The checked orders go round by gossip |

Only the last was built (`keeper/orders.go`). A false claim is no strike, as we had first meant it to be: an honest host's rebuild may end between the ping and
the question, and a claim that nothing heeds needs no penalty. Once a host has failed a shelf no claim on it is heeded, so old orders cannot be used in turn.

Against 102 such keys, not aged, with 17 of a group's hosts leaving one by one, each seat was repaired before the next host left, and all 240 files ended with 24 good slots on
the hosts that stayed (one run). The machine was overloaded by then, and 61 of the closing reads did not end within their 8 s.

`shelves_moving` summed every host's last word, so it counted rebuilds that no keeper was left to end, until their hosts forgot them a deadline later. It also counted, for good,
those of hosts that had gone. We infer that these were the 15 that stayed on 40,000 hosts; we did not repeat that run. It now counts a checked order that stands,
on a host that answers, for a seat that needs it.

## Backing off
A host that fails gets no new shelf for a move. For each further failure in a row it is a last resort four times as long, up to a day. The shelf goes to another host at once.
Two limits keep a shelf that *nobody* can rebuild from using up the hosts: after four failures it waits a beat, and once it comes back to a host that has failed it, it backs off as before.

**A wrong step.** We let a holder's mends follow each other at once too. In the simulator (seed 12) a keeper that could reach nobody then failed four mends of each shelf
within minutes, and ten were taken from honest holders. An abandoned mend waits a move again, and an order that we cannot deliver to a holder that does not answer our ping counts for nothing.

## A slow host among the last k
48 hosts, a deadline of 90 s, 16 of a group's hosts killed, and one of the other eight capped at 1 Mbit/s with a queue of 200 kB. One run each, of eight reads of 500 kB:

| | slowest read | failed reads | the group |
|---|---|---|---|
| before, limits not given | 12.1 s | 1 | 2 shelves of 16 seated after 100 s, one with 19 holes |
| before, hosts told 100 Mbit/s | 9.5 s | 0 | rebuilds gave the slow host up, and left every file a hole, over and over |
| **two at a time**, not given | 3.1 s | 0 | whole, about 65 s after the kill |
| **two at a time**, told 100 Mbit/s | 3.7 s | 0 | whole, about 55 s after |

We had expected to need priorities in the network, or a host that looks for a lower limit than it was given. Neither was built: sixteen rebuilds each need the slow host's whole
shelf, so together they all finish last, and no scheduling mends that. After the first has its seat, the others can do without it.

A challenge's grace does not run while its host is slow and bears ordered load: a storm, or a rebuild with fewer than d quick sources. Every host that owes an answer counts as slow,
so it must also have a weak link or late pings. A staller can feign that, and then keeps its shelves until the load is gone.

## Storms
`drill storm`, on four shared cores, one run each. The heavy one has 50 hosts on 1.5 Mbit/s, a tenth of them slow, files of 4 MiB on average, and 30% lost at once.

| heal time, of the deadline | before | after |
|---|---|---|
| the default storm, seeds 1 to 3, side by side on a very busy machine | 0.86, 1.29, 0.91 | 0.82, 1.09, 0.92 |
| the heavy one, side by side | 6.94 | 6.65 |

Alone, and earlier, the old build took 0.37 and 0.41. The new one alone took 0.47, 0.92 and 0.72, but by then the machine was overloaded, so we ran them in pairs. A quiet machine should repeat this.

We could not make a storm take a shelf as `stalled`, before or after, in that one or in two with a tenth lost. So only a test shows the allowance for challenges. But the heavy storm
robbed one host another way: it had a hole, and the storm kept it too busy to mend for two graces. Those graces now count only in a calm. We did not run that storm again.

## What is left
A new host that reports progress which it has not made still holds a shelf for half a deadline, and a new key starts with a clean record.
