# Hosts on hard disks

- **Problem.** On real machines a storm took 0.78 of the deadline, but 1.07 with disks capped at 150 operations a second ([the run](latency-in-a-storm.md#the-answer)).
- **Options.** Batches of whole tiles; a cache in the host; reads that are planned, with the system's cache as their buffer; a queue with priorities; a few turns for each kind of caller.
- **Choice.** Planned reads, turns, and a term for seeks in the forecast.
- **Figure.** That storm now takes 0.85. At the target's own rates 2 PB took 1.93, and [now takes 1.08](#the-second-answer). Keepers admit 1.6 PB on hard disks, and 1.67 took 0.82.

## What a host does
- **It plans its reads** (`disk.Planned`). The system's read-ahead is off. A request says which extents it will want, and the first read in each megabyte of one has the system fetch that megabyte.
  A lane takes two seeks, and twenty small files one. A reader or a stand-in reads a tile through in 6, where a reader made 256 reads. The buffer is the system's cache.
  Batches of whole tiles would have doubled a rebuild's memory, and a cache in the host would let it prove bytes that its disk has lost.
- **Each kind of caller has a few turns** at the disk: 16 for proofs, 6 for readers and 3 for rebuilders. That gives priority and a floor with no scheduler. The routine scrub slows to 512 KiB/s while others wait.
- **A rebuilder keeps one stand-in for a file.** The one that it had just asked always seemed the busiest, so each half of a tile would have had the whole tile read. [Whole tiles](whole-tiles.md) have since replaced that.
  In the model of [what helpers read](what-helpers-read.md), with files of 64 MiB, that moved the time from 1.60 to 1.55 of the floor, which is within its noise.

These were not timed apart on real machines. The advice to fetch costs 13 µs for each MiB that is cached already. To ask first with `cachestat` costs 2.5, but the systemd units' filter kills a process for a call that it does not list.

## A question for real machines
Does the target heal in time on hard disks? One machine cannot cap a hundred disks apart, or carry a hundred links of 100 Mbit/s.
The earlier run had a fifth of the target's link but all of its seeks, and files of at most 16 MiB, so it does not say.
This one keeps the rates of the target: 100 Mbit/s, 60 ms, 150 operations and 150 MB a second, files of 31 MB on average, and 30 proofs a second on each host. Only the deadline and what a host holds are a fifteenth.
Sixty machines are still the fewest on which 5% is three hosts, and a group's 24 are well under half. The earlier setting is run again too, so that the two builds compare.

## The answer
Each storm ran once, on 60 two-core virtual machines with packets of 1,500 bytes and a deadline of two minutes. Three hosts were frozen at once, one lied to rebuilders, and three had a fifth of the link that they were told of.
Three operators restored, and others fetched 21 small files a second and stored 3.6. The archive was dropped from the page cache every ten seconds, or every two in the earlier setting.
It was `--files 6390 --min-size 64KiB --mean-size 30MiB`, with `--shelf-size 17MiB --probe-period 10m`. The earlier setting had `--files 10223 --large-files 3156 --mean-size 192KiB`, with `--shelf-size 3487KiB --period 700s --probe-period 50m`.
Those flags were worked out again from the drill's rules, since the earlier run's were not written down.

| | operations a second | heal time | fetch p99, times calm | a disk's reads and writes a second; MB read | helpers read, for a byte sent |
|---|---|---|---|---|---|
| 0. the earlier setting, before | 150 | 1.07 | 1.3, of 2,131 ms | 115 to 136; 17 to 36; 9 to 14 | |
| 1. the same, now | 150 | 0.85 | 1.0, of 313 ms | 64; 30; 10 | 3.5 |
| 2. the target's rates | no cap | 0.93 | 0.8 | 205; 20; 32 | 2.8 |
| 3. the same | 150 | not healed at 1.72 | 0.8 | 148; 5; 21 | 5.2 |
| 4. the same, with a shelf's head in one read | 180 | 1.93 | 0.8 | 176; 11; 32 | 5.1 |
| 5. the same with 3,600 files, the weight of 1.15 PB | 167 | 0.86 | 0.7 | 151; 22; 32 | 4.5 |

In rows 1 to 5 no honest host lost a shelf, no fetch failed, restores kept 0.62 of their links or more, and no host had over 204 MiB. In row 4 one proof of a slow host was overdue.
Row 5 took 0.99 of the stores. The others took under a quarter, since the loss left them full.

**Row 3 was a wrong scaling.** A host had the target's 700 shelves, but a fifteenth of its period. So what a proof and an inventory read for each shelf, and not each slot, came 15 times too often: about 50 reads a second.
With the head in one read that is 34, of which the target has 2. Row 4 adds those 30 to the cap, and is our best likeness of the target.

**Where the seeks go.** Without the shelves' share a calm host makes 64 reads a second, or two for each slot that it proves. That is two fifths of a hard disk, all day. Repair takes 12 or 13 operations for each MB, so the rest should heal 2 PB in about 0.8.
But a full disk makes its helper late, a stand-in is asked, and that reads 16 times as much on another full disk. By the last column, stand-ins went from an eighth of the helpers to over a quarter.

## The forecast
A seek counts as a megabyte of `--disk-speed`, so no new setting is needed, and a solid-state disk is undersold. Proofs take their seeks first. The counts are those of row 2, and row 4 sets the inefficiency of 2.4.
The target is then full at 1.1 PB. Row 5 was run afterwards as a test of that, with a build from before the term, and its forecast works out at 0.86 too.
The target holds 2 PB with disks of 270 MB/s, or on 70,000 hosts. The older codes get the same inefficiency, unmeasured.
Rows 1 and 2 also outlasted the forecast for links ([B1132](bugs/b1132-storms-on-real-machines-outlast-the-forecast.md)).

## What to distrust, and what to try
No real hard disk was timed. The cap charges a whole seek for a short hop, and nothing for the bytes beside it. A real host would also keep some of its slots' fronts in its cache.
- Ask a stand-in for a helper that is merely late only while disks have room. Hosts could report that as they do their links. It is the likeliest way from 2.4 to 1.4, which would admit 1.6 PB.
- A proof of a large slot takes three seeks. One cell in place of two would save one, at a price in what a proof shows.
- An inventory reads the head and the log of every shelf. The challenge has just read the head.

## A second question for real machines
Which calls make the seeks of row 4, and does 2 PB heal in time once the needless ones are gone? The same sixty machines run the same storm, with a build that counts
the reads that reach the disk by their callers. They get a third core, since two were three quarters busy.

## The second answer
Each storm ran once. Rows 6 to 11 and 13 began from the same disks, and lost the same hosts.

| | reads a second | TCP | heal time | MB of shares a second, a host |
|---|---|---|---|---|
| 6. near reads are merged | 180 | BBR | 1.33 | 5.5 |
| 7. and [no stand-in for a helper that only waits for its disk](what-helpers-read.md); no log is read for a proof | 180 | BBR | 1.14 | 6.0 |
| 8. and inventories spare their seeks: 7251f951 | 150 | BBR | 1.14 | 6.1 |
| 9. as 8, and helpers read the next tile ahead: not kept | 150; no cap | BBR | 1.22; 0.96 | 5.4; 6.8 |
| 10. as 8 | no cap | CUBIC | 0.82 | 7.9 |
| 11. **2e387c57** | 150 | CUBIC | **1.08** | 6.2 |
| 12. the same with 5,100 files on 59 hosts, the weight of 1.67 PB | 150 | CUBIC | **0.82** | 7.0 |
| 13. as 11. A fourth machine had failed by itself a minute before, so it does not count | no cap | CUBIC | 0.84 | 7.8 |

No fetch failed, no running honest host lost a shelf, fetch p99 was at most 1.5 times calm, restores kept 0.58 of their links, and no host had over 194 MiB. Row 12 was full, with a forecast of 0.90, and took no stores.
In the others hosts claimed quick disks, so that they took 0.97 of the stores or more. Two more runs were spoiled by hosts that our script started late. The 6,390 files are 1.95 PB, to be exact.

- **Merged reads.** A helper opens a slot with a read that reaches its lane, if that is within a megabyte. While it helps, its proofs take the slots' sizes from the packing list, and read cells and fronts together where they are near.
  That cut their reads of slots from 55 to 38 a second, but doubled their bytes, so a calm host does not do it. Row 6 also has the third core, which did nothing for the storm with no cap.
- **Inventories** took 38 reads a second in row 7, since they came more often than once a period. A host that is helping now repeats what it last read of a sealed shelf that it has not changed.
  At the target that saves 2 to 14 a second. Here it let the cap be a true 150.
- **The log** is written after the head, so the one read of both was two on the disk.

**The roofline.** A host has 150 seeks. Proofs take 42, and readers and scrubs 8. A megabyte of shares takes about 8.5: 2.9 for lanes, 1.6 for their slots' fronts, 2.4 for stand-ins, and the rest for heads and
reads that the file system splits. So disks that were always busy would pass 11.8 MB a second, or 9.8 here, where heads and lists take 17 reads for the target's one. To heal in 0.85 takes 7.6.
Row 11 got 6.2, with disks 0.83 busy on average. We think that each batch waits for the fullest of its 16 disks.

**What failed, or was not built.**
- Reading ahead should have hidden that wait, and did not. Its capped run also began before the hosts had caught up with their proofs.
- Five rebuilds at once, in place of three, passed about an eighth more in the spoiled runs. It takes 12 MiB more, and was not tried on slow links. It is the next thing to try.
- Proofs that run ahead in a calm. A storm is longer than a period, so to spare a fifth of its proofs takes a third more all day.
- The fronts in the host's memory would take 400 MB.
- We blamed the two cores for row 2. It was BBR: hosts sent 9.8 MB a second, and received 7.8.

**The forecast** now has 1.4 seeks for a proof and an inefficiency of 1.7, fitted to row 8 and tested by rows 11 and 12. That admits 1.6 PB. The older codes get the same, unmeasured.
Row 10 outlasted its forecast by 0.07, so the allowance for links went from 1.47 to 1.52 under the lane code. Links of 100 Mbit/s then admit 1.9 PB.

**What to distrust.** The cap counts reads and writes apart, which the first answer missed. So 21 writes a second went uncharged, against the 16 reads too many. Nor does it charge seeks for 33 MB a second, a fifth of a real disk's time,
and merging gains less there. On the other side, it charges a whole seek for a short hop, and the cache was emptied every ten seconds.
