# Whole tiles

## The problem
On hard disks 2 PB healed in 1.08 of the deadline, where the links need 0.55. The disks were only 65% busy. A rebuild had two half tiles under way, and each waited for the slowest of 16 disks.
And a stand-in asked for its tile a megabyte at a time, so other reads came between, and each cost a seek.

## What each step gained
The figures are from [the test beds](test-beds-for-healing.md). The storm of `gather` is not seeded, so each run is listed.

| the real `gather`, on modelled disks | heal time | memory a host | read for each byte sent | disks busy |
|---|---|---|---|---|
| before | 1.06 | 16 MiB | 3.31 | 0.65 |
| 1. whole tiles, up to four ahead (`-storm.long 1024000`) | 0.73 | 50 MiB | 2.80 | 0.76 |
| 2. and a tile in one sweep | 0.68, 0.69 | 54 MiB | 2.81, 2.79 | 0.68, 0.67 |

That memory includes replies on their way. The bed has no host in it, so step 2 is there only as a longer read. It lengthens writes too, which a real host already made long, so it overstates step 2 a little.

| a real host, on the emulated disk | before | after both steps |
|---|---|---|
| a stand-in's share, for each MB sent | 19.4 seeks, 237 ms | 5.3 seeks, 143 ms |
| a lane, likewise | 4.7 seeks, 41 ms | 4.6 seeks, 41 ms |
| a rebuild's writes, for each MB | 0.20 seeks, 8.0 ms | 0.24 seeks, 8.3 ms |
| proofs while helping, for each second | 22.5 seeks, 191 ms | 22.7 seeks, 192 ms |

## The window
A rebuild may have its share of 8 s of the measured link under way, in two to four batches. A batch is a whole tile once the share holds two, which for one rebuild is from 11 Mbit/s. Below that it is half a tile, two at a time, as before.
The rate is the measured one, as a host may not know its link. A low rate does not hold itself down: while answers take less than 8 s, the rate and the window raise each other.

A rebuilder no longer keeps one stand-in for a file. On a slow link two hosts may now each read a tile for half of it, but disks have time to spare there.
Hosts already asked for a second rebuild on a quick link, so that did not change. Nor did the forecast, or what keepers admit.

## Memory
A host's limits already came to 255 of its 256 MiB, with 24 for rebuilds. Two rebuilds want seven tiles, which is 37.
So each rebuild has 8 MiB of its own, and together they borrow up to 22 of the uploads' 30. Nothing is lent while an upload waits, and a loan is repaid as batches end.
A rebuild never waits for memory, so none can hold up another. The price is that a host with over seven large uploads reads less far ahead, down to the old depth.

The 24 had not been true. A batch kept its shares beside its blocks, and one that fell back on whole blocks held eight times its size.
Now shares are dropped as blocks are made, and whole blocks and patch shares come in parts of 5.3 MiB, for which the window keeps room.
Three rebuilds whose shelves take nothing hold 23.9 MiB with no loan, and at most 45.2 with all of it. Not counted are the shares of spare helpers, and the parts of batches that began before any share was found lacking.

In one storm of 28 real hosts on 100 Mbit/s, with files of 100 to 160 MiB, two restores and stores, the largest host peaked at 101 MiB. The build before reached 51 MiB, in a storm that took other hosts.

## Sweeps
A helper asks for all of a tile's pieces together. Only reads for rebuilders do, one at a time, and the turn is kept until the last byte is in. With eight stand-ins' tiles at once, on a modelled disk:

| | seeks | the disk's longest queue |
|---|---|---|
| no sweeps | 56 | 40 ms |
| three at a time | 16 | 125 ms |
| **one at a time** | 16 | 57 ms |

## On slow links
`drill storm --target --random 0.05 --over 0 --calm 0.6` ran in turn before and after both steps, on 32 quiet cores with the disks in memory. Each run had a fresh seed. Its links of 2 Mbit/s keep half tiles, so this shows only what the change costs there.

| | before | after |
|---|---|---|
| heal time, of the deadline | 0.83, 0.80, 0.82 | 0.81, 0.79, 0.82 |
| fetch p99, times calm | 1.02, 1.50, 1.09 | 1.05, 1.56, 1.15 |
| the slowest restore, of its link | 0.83, 0.77, 0.77 | 0.75, 0.71, 0.75 |
| stores that were acknowledged | 0.45, 0.99, 0.79 | 0.98, 1.00, 0.97 |
| the largest host, MiB | 52, 56, 57 | 58, 63, 59 |

The second run before had too few calm fetches to count. No fetch failed, and no honest host lost a seat. Restores were slower in all three runs after, which was not traced.

`TestOneHostStandsInForAWholeFile` went with the rule that it tested, and two other tests now count stand-ins for each stripe. A second model read that, and found that they give up nothing else.

## Why it was taken back once
With 15 helpers that withhold, `TestHelpersThatAnswerAndThenWithholdAreSoonLeftOut` allows 17 times a calm rebuild. Whole tiles halved the calm one, and so the limit, to 35.9 s.
The other took 34.1 s, but now and then 37 s or more. A count of requests showed why: the slow runs were those that asked seven hosts or more for the files' heads, one after the other, each with a longer wait. With eleven it took 75 s.
Now each late spare for a head brings in another, as for a reader, so five rounds pass any 15 hosts.

## Wrong guesses
- That the parts of whole blocks caused those slow runs, or the race detector. They came in one run in twelve without it.
- That writes needed work. The slot's writer already starts the sync of each finished tile in one piece: 0.2 seeks a MB is one a tile.
- That whole blocks could come eight stripes at a time, as for a reader. With 15 helpers that withhold, a rebuild took 40 s where it had taken 34, since each part waits for the disks again. Parts of 16 stripes pass that test.
- That a batch takes what its blocks do. Go rounds a block of 41 KiB up to 48, so three rebuilds held 27.7 MiB of their 24. A batch's blocks are now one allocation.

## Not measured
What readers' p99 pays on hard disks: no bed has both. The drill's links of 2 Mbit/s get neither whole tiles nor a deeper window, so its storms at the target's weight cannot show this gain.
