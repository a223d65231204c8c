# Emulating slow links for the storm on one machine

- **Problem.** Heal time means something only if links are capped from outside the product, and without overheads that real links would not have.
- **Options.** For each link's queue, 200 ms as on a home router, or a fixed number of packets.
- **Choice.** The kernel caps each address in both directions, with packets of 1,500 bytes and a queue of 192 KiB.
- **Figure.** With 15 flows into a host, the wire carries 1.07 bytes for each byte of payload. The shorter queue gave 1.22.

## The problem
Heal time and bytes per lost byte are only worth reading if the links behind them are real: capped both
ways, by something other than the product, and without overheads that the target's links would not have.

**Capping both directions.** `tc htb` shapes only what a device sends, and this kernel has no `police` action. So a packet is shaped
twice: on `lo` by its source, then on an `ifb` device by its destination. Two flows of 100 kB through one 4 Mbit/s link
took 409 ms, out or in, where the payload alone needs 400. Packets are 1,500 bytes, because one of loopback's own 64 KiB
would hold a 1.5 Mbit/s link for a third of a second.

**The queue.** My first guess was 200 ms, as on a home router. To check it, with no Holdfast involved, 100 addresses on
1.5 Mbit/s each fetched 64 KiB pieces from random others, over fresh TCP connections. One run of 14 s for each cell:

| flows into each address | 200 ms (32 packets): wire bytes per payload byte, BBR / CUBIC | 1 s (125 packets) | payload, share of all links |
|---|---|---|---|
| 4 | 1.08 / 1.08 | 1.07 / 1.07 | 0.71 to 0.72 |
| 15 | 1.22 / 1.22 | 1.07 / 1.07 | 0.85 to 0.86 |
| 30 | 1.52 / 1.35 | 1.05 / 1.07 | 0.88 to 0.90 |

The flows from fifteen helpers do not fit into 32 packets, and the drill would have charged the product 14% more for what was dropped. TCP
counts in packets, so the queue must not shrink with the link. It is now 192 KiB, which is 16 ms of the target's link. The
price is that a full queue delays by a second, so a host that does not pace itself will show it in the fetch p99. The
choice of congestion control mattered little, so the drill leaves it alone.

Headers and acknowledgements cost about 7%. A code that moves 1.875 bytes a byte will thus read about 2.0 before TLS.

**What went wrong.** I first ran twelve of these experiments at once, and read up to 1.7 bytes a byte, and 1.25 even where no
queue had dropped anything. The kernel's backlog for each CPU, which all namespaces share, was overflowing. One of them
that had read 1.47 read 1.07 when run alone. The drill now reads that count of drops, and prints a warning above its figures if it rose.
