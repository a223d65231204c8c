# Links and the storm, old against new

Relays, windows, fewer round trips and the refusal of stores were each tuned in single runs on a few busy cores. These runs alternate 57c16ff2, which has none of them, with a build that has all, on a virtual machine of 32 EPYC cores with its disks in memory.

## Links
The new build is e9dcf05c, and its drill drove both. The cases ran side by side, each on cores of its own: three for `links`, four for a pause, and eight for `trips` and 1 Gbit/s. Round trips are 60 ms, and hosts have 100 Mbit/s.

| case | goal | old | new |
|---|---|---|---|
| `links --cases big`, MB/s | 9.5 | 2.95, 2.97, 2.98 | 9.09, 7.75, 8.59 |
| `bad-relay` | 7.5 | 2.97, 2.97, 2.97 | 7.17, 7.50, 7.45 |
| `aws-cli` | 7.5 | 2.79, 2.93, 2.86 | 7.27, 6.70, 7.38 |
| `big` on 1 Gbit/s, with 80 hosts and packets of 9,000 bytes | 70 | 25.6, 26.5, 25.8 | 24.2, 27.6, 26.0 |
| `get-big`, by the command | 10 | 8.4, 8.6, 8.3 | 9.4, 9.4, 10.2 |
| by the gateway | 10 | 8.0, 8.6, 8.4 | 8.7, 9.5, 9.0 |
| the command's peak, MiB | | 78, 80, 88 | 135, 133, 125 |
| `peak --cases trips`: 1 kB at etcd's leader, ms | 400 | 528, 513, 557 | 388, 388, 385 |
| elsewhere | 520 | 640, 638, 707 | 451, 450, 448 |
| S3 PUTs a second | 40 | 22, 18, 18 | 45, 46, 46 |
| `hosts`: the slowest store or PUT with one paused for 12 s | 5 s | 13.2, 13.6, 13.9 | 2.9, 2.7, 3.1 |
| `leader` | 5 s | 6.5, 4.4, 4.9 | 6.5, 3.9, 3.1 |
| `follower` | 5 s | 3.6, 3.2, 3.3 | 2.1, 2.3, 2.1 |

The operator sent 1.05 bytes for each byte of file, where it had sent 3.9 to 4.0. Our wrong guess was that packets of 1,500 bytes would cost 3% beside those of 9,000: see [B3141](bugs/b3141-relayed-stores-miss-their-promised-speed.md).

## The storm
`drill storm --target --random 0.05 --over 0 --calm 0.6`, with fresh seeds. The new build is b0c11ca7.

| | old | new |
|---|---|---|
| heal time, of the deadline | 0.81, 0.83, 0.84 | 1.30, 0.81, 0.92 |
| fetch p99, times calm | 0.6, 1.4, 0.9 | 21.7, 1.7, 15.7 |
| stores that were acknowledged | 1.00, 0.73, 0.51 | 0.25, 0.40, 0.39 |
| seconds for which the hypervisor kept cores waiting | 342, 404, 5 | 2,112, 7, 608 |

No fetch failed, and no honest host lost a seat. Only the second new run counts: see [B3170](bugs/b3170-the-forecast-ignores-processors.md). The goal of 0.72 is missed, as [uploads are nearly full](stand-ins-by-queue.md) while they run.
