# What a round trip of 60 ms showed

- **Problem.** Stores and fetches had been timed only on links with no delay.
- **Options.** We added 60 ms with `drill links`, and tried changes to the choice of hosts, the size of batches and the number of files at once.
- **Choice.** Long fetches spread over all n hosts, files of up to 1 MiB are read in one pass, and a reader replaces a host that goes silent
  in mid-reply.
- **Figure.** A crowd fetching one file went from 36% of its hosts' links to 75%, against a bar of 80%. A restore fills 90% of its link.

Unless said otherwise these are single runs
on a busy machine; [the results](results-of-the-first-release.md#stores-and-fetches) have repeated ones.

## A crowd read from eight hosts
A hundred operators fetching one file of 8 MiB got 36% of its 24 hosts' links, which is about 8 of 24. Readers preferred the eight data
slots, which need no decoding, until a host told them of its queue, and by then they had asked for half of the file. A test of this had
passed, because its readers shared one record of the hosts' speeds, and fetched twelve times.

Now a long fetch tries all n hosts in a random order of its own (4871c98), and the crowd gets 75%. Most stripes are then decoded, which at
100 Mbit/s is at most a fiftieth of a core; above 50 MB/s data slots come first again. The bar is 80%. Hosts send a fifth more
than arrives as files, and I did not separate headers, retransmission and hedging. At 100 Mbit/s the drill's own delay line
was the limit, at 23 to 26% before and after, so this case runs at 10 Mbit/s.

A later look, two seconds at a time, showed that the shortfall is not waste: readers received 1.01 bytes for each byte of the file. While
all of them have work the hosts send 89% of their links in file bytes. But a reader waits for the most crowded of its hosts, so the others
stand idle in the middle and at the end. Two cures made it worse, in one run each on a busy machine:

| | of the links | bytes sent for each |
|---|---|---|
| **as it is** | 72.7%, 71.7% | 1.08, 1.09 |
| batches of 512 KiB on a slow link, for fresher reports of the queues (c6e7bcd) | 69.8% | 1.18 |
| three batches of 1.25 MiB at once, dealt round all 24 hosts (1afe1ac) | 69.9% | 1.17 |

With the first, the links' use swung between 61 and 91%, as if all readers switched hosts together. The second left a longer tail. Both
hedged more.

## A file of two stripes was read twice over
The gateway and `get` must know a file's size first, and only its last stripe proves that. So they read that, and then the rest:
two reads, often from different hosts. The drill times only files of one stripe, and could not show it. Now a file of up to 1 MiB is
read at once (20c9e1a), and a `HEAD` or a range of one costs all of it. With the drill's sizes changed, in round trips:

| | hosts never met | hosts met |
|---|---|---|
| 384 KiB | 6.5, from 8.5 | 4.3, from 7.6 |
| 1 MiB | 8.0, from 9.2 | 4.9, from 7.9 |

## A reader left the hosts that it had just met
A second fetch of 256 KiB took 5.7 round trips, since it dialled a new host. At the end of a fetch its parallel requests were measured
against the whole link, which they had in fact shared, so all eight looked slow beside hosts that it had never tried. Measured against their
share (037b7d0), it takes 3.0. Two are the look-up and the request. The rest is the bytes: 21 ms of link, and TCP's window.

## A host that died late was waited for
Lateness is judged by a reply's average rate, and a host that has sent most of a reply has a good one. Asking another once a reply has been
silent for half of its peers' time (3dbb475) took the worst of twelve fetches from 1.40–1.51 times the undisturbed time to 1.10–1.27, in
three runs each, for no more bytes. It applies to readers only.

## A restore overflows its own queue
A restore fetches a list of files. Sixteen files at once are up to 256 connections, and the link's queue is one round trip long.

| long files at once | of the link, in file bytes | bytes sent for each | client's peak memory |
|---|---|---|---|
| 2 | 76.2% | 1.22 | 121 MiB |
| 4 (037b7d0; removed by 72bff90) | 89.0% | 1.23 | 128 MiB |
| 8 | 89.0% | 1.27 | 173 MiB |
| **16** | 90.0% | 1.28 | 187 MiB |
| 4, with Reno in place of BBR | 88.0% | 1.07 | 121 MiB |
| 16, with Reno | 91.8% | 1.11 | 198 MiB |

I guessed that fewer would waste less and so go faster. Most of the waste is BBR resending what the queue dropped, which costs
hosts' upload more than the reader's time. The limit of four saved only memory, so I removed it. At 5 Mbit/s a restore fills 86% and hosts send
1.98 bytes for each byte of file, which we have not solved.

What a restore of 35 seconds lacks of 90% is mostly its first half second and its last. Two lists of that length gave 88.0 to 90.5%,
and one of 105 seconds (`--bulk 384MiB`) gave 93.0%. A list of only small files, 1,077 of 64 to 256 KiB, gave 77.5%: sixteen at once are
too few for those, and would do worse where every host must be dialled.

## Slow hosts are hardly slow
A host at a tenth of 100 Mbit/s is still faster than one slot's share of the client's link in a store (a 24th), and nearly as fast
in a fetch (an eighth). So those bars are easy at any size of file, and say nothing of hosts under 4 Mbit/s.

## Narrow windows survive the delay
Hosts on slow links [narrow their receive windows](sharing-a-link.md). With everyone at 5 Mbit/s a store of two files filled 86%
of the operator's link. A light storm at 4 Mbit/s healed in 0.35 of its deadline with the delay and 0.58 without (median slot:
9.5 s and 7.6 s). With one run each, that shows only that nothing collapses.

## The gateway's cache
It holds checked stripes, 64 MiB by default. One read from the swarm feeds all who want a file, at the pace of the fastest, and
ends with the last. A reader who falls behind by more than the cache holds starts a read of its own. A failed look-up is never
shared, since the file may have been acknowledged after it began. Stores do not fill the cache, and drills turn it off.
At first only the reader who had found a file could hand it to the shared read, so a small file was fetched twice if another went
first. The test had allowed two look-ups. It now allows one (4b6820b).
