# Windows that follow the link

## The problem
A fetch kept two batches (4 MiB) under way, and a list 16 files, whatever the delay. Above 50 MB/s a fetch also turned to the first k hosts, to spare the processor.
A speed study at 60 ms, with hosts on 100 Mbit/s, measured 8.3 MB/s for one file on 100 Mbit/s, and on 1 Gbit/s 32 for 256 MiB and 13 for small files.

## The design
- **Distance** is the least time in which a quarter of 16 successive replies began. The smoothed latency would not do, as our own queue raises it and that would widen the window again. Nor would the least of all, which one host next door sets.
- A fetch keeps its two batches, and **borrows** more from one budget (`gather/readwindow.go`). All fetches together aim at 16 round trips of the measured rate. An older fetch's wants come first. Nothing waits for the budget, so no fetch can hold up another.
- A fetch borrows only what **its own pace** justifies. The first version went by the link's rate alone. A fetch that needed one slow host could then have queued 18 requests there, while other fetches kept the rate high.
  Counting its batches was not enough either, as those on one slow host end together. Slow ones now do not count.
- Nothing is lent under `--rate`, while hosts say that their links are full, or within 5 ms. So crowds and loopback go as before, and so does any link under about 5 Mbit/s.
- The processor counts as the limit only if hosts are within 5 ms. Otherwise a fetch goes on trimming, and its own queue at each host spreads it over all n. That needed no new rule.
- **A list** gains a place, up to 128, for each file of up to 1 MiB that came at 256 KiB a second or more, and loses one for any other. Files of over 1 MiB are still copied 16 at a time. The rules for slow links are untouched.

## Figures
`drill links --hosts 26 --cases get-big,get-small`, with `--operator-link 1gbit --mtu 9000` for 1 Gbit/s. Single runs, with all nodes and the delay line on three cores of a busy machine. MB/s by the command, a gateway and the Go package:

| | before | 8 round trips | 16 |
|---|---|---|---|
| 100 Mbit/s | 7.4, 7.6, 7.4 (64 MiB, 40 hosts) | 9.2, 8.5, 7.9 (128 MiB, beside a build) | 9.8, 9.9, 10.3 (192 MiB) |
| 1 Gbit/s, 256 MiB | 32 (the study) | 66, 61, 61 | 66, 70, 64 (before the rule of a fetch's own pace) |
| 1 Gbit/s, 96 MiB of small files | 13 (the study, 200 MB) | | 31, in 3.3 s with the start |

The sizes differ, and each run includes about a second of handshakes, so the first row overstates the gain. The command's peak memory was 120 MiB on 100 Mbit/s, 168 on 1 Gbit/s, and 191 for the small files.
On modelled links without loss or handshakes (`TestAFetchFromFarHostsFollowsItsLink`), 64 MiB come at 11.85 MB/s on 100 Mbit/s, and 84 on 1 Gbit/s.

The budget was first 48 batches. With 48 hosts and 10 Gbit/s, 1 GiB then came at 138 MB/s by the command, but it peaked at 379 MiB, and P122 allows 291. So it is 24.
A gateway and `Get` read one part at a time, each on new connections, and reached 78 and 74 MB/s there.

The final code, in one run each on the same three cores:

| | command | gateway | Go package | the command's peak |
|---|---|---|---|---|
| 100 Mbit/s, 192 MiB | 9.2 | 9.5 | | 122 MiB |
| 1 Gbit/s, 256 MiB | 67 | 64 | 73 | 165 MiB |
| 1 Gbit/s, 192 MiB of small files | 46 | | | 200 MiB |
| 10 Gbit/s, 1 GiB, 48 hosts | 129 | 79 | 77 | 275 MiB |

`--cases restore` kept 86% of 100 Mbit/s. The first row is below the 9.8 and 9.9 above. One run cannot tell whether that is noise, or the cost of not counting slow batches.

[Later](where-a-stores-time-goes.md) the budget went back to 48 batches, and a list to 192 files within 80 MiB, once garbage no longer took half of the memory.

## Not done
- Requests are not paced. On 100 Mbit/s hosts still send 1.08 bytes for each, of which headers are about 1.05.
- `put` still keeps 32 files in flight. B696, B767 and B2286 are as they were.
- A list of files of a few kB stays at 16, as they never reach that pace.
