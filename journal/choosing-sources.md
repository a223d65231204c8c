# Choosing which hosts to read from

- **Problem.** A fetch needs 8 of 24 hosts and a rebuild 15 of 23, and any of them may be slow, silent or lying.
- **Options.** Read in long streams or in batches. Choose helpers at random, by their past speed, or by the load that they report.
- **Choice.** Batches of 2 MiB. A spare host is asked when a request is heading for three times its expected time. A rebuilder first asks
  all helpers for their load.
- **Figure.** On simulated links, nine shelves in ten healed in 1.19 times the least possible time, against 1.35 with random helpers. Real
  processes did not confirm the gain of asking first.
- **Since then.** [Each rule for asking a spare was measured again](hedging-rules.md): two were merged, and five removed.

## The problem
Asking spare hosts early wastes the links that a storm is short of. Asking late lets one host set the pace. And to the reader, a slow host
and a slow link of its own look the same.

**Batches, not streams.** My first design was one long stream from each source. I dropped it on paper: once a reader stops to wait for the
slowest, the others' bytes sit in socket buffers and seem to arrive instantly, so some host always looks infinitely slower than its peers. A
read is instead cut into batches of 2 MiB, each read whole, so every request is timed correctly and every batch may choose again. Small
files share a batch, and so one request to each helper.

## When is a request late?
It is late when it is heading for three times its expected time. That time comes from the other requests of its batch, or from the recent
rate of the reader's link if that gives less, since most of the other hosts may be colluding. The tests run these rules on simulated links
under a fake clock. On 2 Mbit/s with 60 ms of delay, one or eight readers of 64 KiB, 700 KiB or 5 MiB moved 1.00 bytes a byte. Getting there
took four corrections:

| what I had | what happened | now |
|---|---|---|
| give up after 20 s of silence | eight large fetches on that link failed: 128 requests take 33 s to get one burst each | the timeout grows with the reader's own queue |
| every finished request is a sample of our link | a trickling host finished a small head, the link was taken to be a trickle too, and a hopeless fetch took 10 minutes to fail | the estimate has a floor |
| each late request doubles every request's expected time | hosts that hung one after another cost 10.7 s on a fast link | only the spare requests get more time, and peers that are done count apart from those that have begun |
| silence counts only on an idle link | in `drill storm`, rebuilds waited a whole grace to copy from the host that had left | keepers mark silent hosts, and an unanswered copy is late on any link |

## Which helpers?
`TestAStormKeepsLinksFullOfUsefulBytes -storm.hosts 100 -storm.shelves 12`: links of 1.5 Mbit/s, five of them a fifth of
that, and shelves of 384 KiB. The time is that of nine shelves in ten, divided by the least that the links allow. Two runs each, with the other
choices switched off by hand:

| helpers are chosen | time | bytes a byte |
|---|---|---|
| at random | 1.35, 1.36 | 1.94, 1.93 |
| by how they did before | 1.30, 1.30 | 1.94, 1.93 |
| and by the queue and link that each reply begins with | 1.26, 1.27 | 1.93, 1.93 |
| and after asking all 23 for those first (chosen) | 1.19, 1.18 | 1.96, 1.94 |

Calling a request late at six times its expected time, not three, gave 1.28 against 1.30 and 1.92 against 1.95 in one run. That is
about the noise, and readers want the quicker rule.

The same simulation showed who finishes last: slow *rebuilders*. With three shelves at a time like everyone else, the last
shelf came at 4.7 times the floor. With one at a time it came at 1.3 to 1.8 (in storms half as long). So a host now asks only
for what it could start on within a twentieth of the deadline.

**Real processes did not bear out the last row.** `drill storm` with 60 hosts on 1.5 Mbit/s, a deadline of 90 s, weight 6.7,
and three hosts lost at once; an early version of the link scheduler; one run each, side by side, under a load average of 50 to 100:

| | asking first | not asking |
|---|---|---|
| no slow hosts: heal time, of the deadline | 1.12 | 1.14 |
| wire bytes per lost byte | 2.18 | 2.16 |

With three slow hosts, and the loss spread over 30 s, it was 1.67 against more than 2.17. That pair shows little: the slow hosts were taken
for gone in both runs, one of them before the storm began, and most of their shelves moved too. I kept the query of all helpers' load, as it
is the only way to pass over a slow or departed host that we have never met. It costs about 1% of the bytes, and is the first thing to
remove if a cleaner run shows no gain.

## What a lost byte costs
`BenchmarkTraffic`: one rebuild over new connections, so every handshake counts. The last column is the kernel's count for
the same run, in a namespace with packets of 1,500 bytes and no cap.

| shelf | Reed-Solomon, sockets | regenerating, sockets | regenerating, packets |
|---|---|---|---|
| 4 files of 32 MiB | 8.03 | 1.89 | 1.99 |
| 1 of 3 MiB | 8.12 | 1.98 | 2.12 |
| 1,024 of 64 KiB | 8.16 | 2.04 | 2.15 |
| 33 of 64 KiB | 8.29 | 2.17 | 2.33 |

The bars are 2.1 for large files and 2.5 for small. The drill's 2.18 misses the first. Spare requests are not the cause: in
an earlier storm the pieces came to 1.93 bytes a byte, and a batch took 15.1 to 15.5 requests. I put the rest down to its
shelves of 400 KiB, and to the acknowledgements of a link that is paced two packets at a time, but did not separate those.
A drill of only 64 KiB files gave 3.53 on a machine that was dropping packets, with the pieces at 1.99. It needs running again.

## Liars
A share cannot be checked alone, so a liar shows only when a slot fails its root. That slot is made again from k proved
blocks, which also give what each helper should have sent. Two things were not obvious.

- A helper that was *given* wrongly encoded parity disagrees with those blocks too, and an operator could turn rebuilders
  against honest hosts that way. So a suspect first gets to prove its own block.
- The first plan was for hosts to check only the blocks that they prove. Then a probe cannot tell rot from a lie, and an honest
  helper would sign for a wrong share. Hosts now hash every block that they send, and leave out a bad one.

A reply of shares ends with a signature of their digests. Both ends compute the digests, so that costs 68 bytes a request.
