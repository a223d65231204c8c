# B3951: on loopback, a restore of many small files was slower than in release 0.1

Status: fixed.

## How it showed
In [the release's figures](../figures-of-release-0.2.md), `get --list` fetched 0.73 times as many files a second as ba470c3f in one set of alternating runs, and 0.93 in another. In the first the release had a busier neighbour.

## Cause
Since 5d47f209 a list widens from 16 files to 192 while each takes under a second. That hides round trips on a long link. Where the processor is the limit it hides nothing, but each further file needs k more connections.
In profiles of three restores, dialling and handshakes took 1.73 s of the client's processor against 0.70 s in ba470c3f, and the hosts pay for their half. It also read 309 to 337 MB for 262 MB of files, against 286 to 289.

## Fix
A list gains no places while its hosts are nearby: replies begin within 5 ms, and nine in ten connections were made as quickly. Otherwise it widens as before. Far links were not timed again.

1,000 files of 256 KiB from `holdfast dev --hosts 40 --keepers 3`, in memory, with everything on two cores of a busy machine. The runs of each set alternate, and every restore was compared. Times are medians in seconds.

| set | program | wall (range) | client's processor | swarm's | client's MB |
|---|---|---|---|---|---|
| five runs | ba470c3f | 3.07 (2.78 to 3.78) | 2.18 | 3.46 | 103 |
| | before | 4.38 (3.75 to 4.90) | 3.27 | 4.73 | 163 |
| | never over 48 files | 3.72 (3.39 to 4.60) | 2.68 | 4.23 | 122 |
| | never over 16 | 3.21 (2.98 to 3.99) | 2.28 | 3.55 | 90 |
| seven | ba470c3f | 3.06 (2.71 to 4.30) | 2.09 | 3.43 | 107 |
| | before | 4.27 (3.38 to 4.96) | 3.01 | 4.43 | 167 |
| | by the replies alone | 3.07 (2.71 to 4.12) | 2.16 | 3.43 | 93 |
| seven | ba470c3f | 3.14 (2.87 to 4.76) | 2.33 | 3.57 | 106 |
| | before | 4.18 (3.74 to 4.64) | 3.20 | 4.59 | 167 |
| | **by replies and connections** | 3.38 (3.03 to 4.79) | 2.51 | 3.76 | 91 |

A fixed limit would give up the gain on long links. The replies alone would too, for a reader with a quarter of its hosts next door. One of the last seven runs took 152 MB, so it seems to have widened all the same.

## Tests
`TestARestoreOfSmallFilesWidensAsFarAsItsLinkAndItsMemoryBear` in `internal/app/bulk`, and `TestAFewNearPeersDoNotMakeMostNear` in `internal/rpc/latency`.
