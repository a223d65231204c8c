# A host's memory

## The problem
A host is to stay under 256 MiB (P52). With no fault at all, 150 restores at once took every host to about 340 MiB, and a repair of 100,000 small files took one to 240.
These had different causes. All runs below used real processes on four cores of a machine that was doing other work, with hosts that upload 20 Mbit/s.

## A crowd of readers
Each restore kept about 23 reads open on each host. Each read held its buffers from its arrival, and a host took 4,096 connections.

Only the last of these options was built. The others were rejected by argument, and have no figures.

| option | why not |
|---|---|
| Take fewer connections | A full server closed its least recently used connection, which is the read that has come furthest |
| Refuse with `busy` | A reader loses its place at each try, so a caller with one read can starve behind callers with many |
| Wait silently | A reader gives up on a host after 20 s of silence |
| Let reads draw on an `rpc.Budget` as it is | Its waiters lose their order every few seconds, and each ends a call. On a slow link, honest readers would end one another's reads |
| End reads whose writes block | A crowd of readers on slow links looks the same, and so does a host whose own link is the limit |
| **Turns, with word of the wait** | chosen |

A read holds buffers only in its turn (`rpc/turns.go`). Short reads, long reads, repairs and extra repairs each have their own turns. Keepers need none, since a verdict on a host rests on a keeper's own read.
A read that waits is sent `102 Processing` at once, and every 10 s. Its client then keeps only two reads in that queue, and the rest wait at the client (`rpc/queued.go`).
A host keeps 768 connections besides those with a turn. Of the address that has most, it closes idle ones first and queued ones next, and the client sends those reads again after a pause.

Three rules keep slow readers from shutting others out. One caller takes at most four fifths of the turns. A free turn goes to the caller that holds fewest.
And a waiter ends the oldest read of the heaviest caller, by the code that `Budget` uses, once the ages of that caller's turns add up to two minutes and it holds over twice as many as the waiter's.

| run | before | after |
|---|---|---|
| 150 restores, for 35 s: largest host | 339 and 345 MiB | 131 MiB |
| 60 restores to the end: largest host | 217 MiB | 81 MiB |
| the same: median time, and bytes on the wire for each byte | 120 s, 1.49 | 111 s, 1.43 |
| 260 restores from 12 hosts, to the end | 486 MiB | 130 MiB; none failed |
| one restore of 1,500 small files, links not limited; median of 15 | 1.31 s | 1.27 s |
| one fetch of 300 MB, likewise | 0.55 s | 0.55 s |

The figures before, for 150 and 260 restores, are from an earlier run on seven shared cores. For the last two rows both swarms ran at once, and took turns.
Run one after the other, the new program had seemed 10 to 20% slower on small files, which was other work on the machine.

Tests on fake time found two mistakes in the first version:
- It sent a read again only if it had been told to wait. A burst from one address closes its own connections in their handshakes, before any word. Now any hang-up before the reply is tried again, up to three times in a row.
- Connections with a turn were only the last choice for closing. But the address with most connections may have no others, so reads were cut. Now they are not counted.

## Many small files
The guess was that rebuilds hold too much for each file. That was wrong. With 45,000 files a host reached 209 MiB, but the largest heap that its collector called live, 62 MiB, was 18 MiB after one more collection.
Two thirds of all that it allocated was the copy of 12 KiB that `slot.Open` kept of each slot, for a proof, a read or a scrub. It seems that a collection which is short of processor lasts long,
counts all that is allocated meanwhile as live, and doubles that for its next goal.

So a host gives the collector a limit of 192 MiB, unless `GOMEMLIMIT` is set, and an open slot keeps only its own bytes. Answers to keepers did grow with the number of files, since all of a host's shelves
may be challenged together. A host now holds the proofs of 1,024 slots for long challenges, and as many for short ones. It frees that room after a beat at the latest, so that a dead connection makes no other answer late.
With the three changes together, the repair of 100,000 files took the largest host to 150 MiB. They were not measured apart.

## Strangers
4,000 connections from one address, each stalled at its costliest point, took a host to these peaks. It stayed in good standing.

| stalled in | MiB |
|---|---|
| the handshake | 106 |
| an HTTP head of a thousand fields | 199 |
| a message of 64 KiB | 203 |

## Under the lane code
A block of a tile lies in 16 places, so a host reads eight stripes at a time, and an upload fills 16 pieces side by side. By arithmetic that added 140 MiB to the 250 of all the limits together.

| change | saves, of the limits |
|---|---|
| A long read copies its blocks out of their leaves before it waits for its caller | 0.3 MB a read; 28 MiB. A batch also takes 265 µs, not 331 |
| A large upload takes three turns | two thirds of the uploads; 70 MiB, now that each holds 1.1 MiB |
| Excerpts have a pool for each size, so a short read gets no long read's buffer | not measured |

With 150 restores of large files from 26 hosts at 20 Mbit/s, on three cores, the largest host then had 164 MiB after 35 s. Under `msr` it had 116.
Narrower windows in a crowd were not built: a window of two stripes hashes four times what it sends, just when the host is busiest.

## What is left
- Under the lane code the limits added up to 315 MiB, until B1704 lowered them to 255.
- The limits were not all reached at once in any run. Such a flood, with every turn and upload stalled on the heads of 4 GiB files, would pass 256 MiB by arithmetic. So would a code with k = 1, whose blocks are eight times as long. The total is still bounded.
- A stranger with 96 addresses can stall every long turn, and make others wait two minutes for each 96 that it has. Readers then use the file's other hosts.
- A host can claim a crowd that it does not have. A reader asks other hosts meanwhile, but waits up to 30 minutes for a host that it cannot do without.
