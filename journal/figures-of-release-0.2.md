# The figures of release 0.2

- **Problem.** [Performance](../docs/performance.md) cited twelve commits, so a reader could not tell what the release does.
- **Choice.** Time every interface, the storms, the links and the model again, beside release 0.1 (ba470c3f). The page gives each figure once, and this entry has every run.
- **Figure.** Stores over links are three times as quick, and small stores on loopback up to a fifth quicker. Healing on quick disks, aws-cli's large store on loopback and `get --list` are slower.

All runs were on 32-core AMD EPYC virtual machines, with disks on tmpfs unless a row says otherwise. Each set had a fresh machine, whose host had other tenants. Cases ran side by side under `taskset`, so they shared caches and memory.
Runs are listed in their order. The builds are the release's last few, since fixes were still landing: c95bec3b for the model, 6f842da9 for the storms and proofs, 2dad03f6 for links and peaks, and 235f854f for the rest.

## Interfaces
The commands are on the page. `drill files` ran on eight cores, and `interfaces.sh` on eight others.

| | store | by 0.1 | fetch | by 0.1 |
|---|---|---|---|---|
| **Large files, MB/s:** the gateway | 202, 244, 216 | 211, 217, 237 | 1,289, 1,283, 1,262 | 1,144, 1,164, 1,515 |
| the same on one shared disk | 233, 244, 247 | 209, 226, 231 | 1,311, 1,135, 1,556 | 1,209, 1,339, 1,511 |
| the Go package | 244, 268, 244 | 227, 289, 243 | 1,766, 1,760, 1,897 | 1,476, 1,690, 1,738 |
| **Files of 256 KiB, each second:** the gateway, 32 at once | 420, 454, 440 | 355, 409, 444 | 1,607, 1,663, 1,618 | 1,281, 1,698, 1,886 |
| the same on one shared disk | 311, 358, 342 | 246, 316, 287 | 1,448, 1,534, 1,607 | 1,334, 1,843, 1,716 |
| the gateway, one at a time | 61, 68, 58 | 49, 53, 60 | 433, 398, 337 | 369, 380, 344 |
| the Go package, 32 at once | 442, 435, 429 | 355, 413, 399 | 1,604, 1,782, 1,701 | 1,794, 1,772, 1,617 |
| The gateway on disk, one at a time | 49, 53, 57 | 31, 46, 43 | 373, 426, 492 | 354, 477, 430 |
| The Go package, one at a time | 58, 62, 63 | 56, 54, 48 | 429, 503, 476 | 592, 563, 441 |

| | store | by 0.1 | fetch | by 0.1 |
|---|---|---|---|---|
| **1 GiB, MB/s:** `put`, `get -o` | 247, 270, 227 | 226, 243, 258 | 1,021, 1,172, 928 | 1,022, 1,148, 1,174 |
| pipes | 222, 241, 214 | 199, 230, 256 | 687, 701, 735 | 689, 700, 706 |
| `--name` | 242, 234, 243 | 232, 258, 222 | 1,068, 1,237, 1,136 | 1,079, 1,245, 1,019 |
| `--name --keep 7d` | 229, 259, 221 | | 1,120, 1,163, 1,044 | |
| `--name --mirror` | 237, 271, 240 | | 1,135, 1,164, 1,104 | |
| rclone | 96, 96, 95 | 86, 100, 96 | 301, 334, 308 | 298, 324, 296 |
| aws-cli | 112, 114, 117 | 117, 148, 145 | 262, 281, 264 | 224, 292, 282 |
| **Files of 256 KiB, each second:** `put`, `get --list` | 472, 487, 469 | 385, 488, 452 | 1,171, 1,245, 1,130 | 1,346, 1,658, 1,599 |
| `--name` | 452, 449, 389 | 373, 459, 446 | 1,460, 1,307, 1,283 | 1,447, 1,689, 1,643 |
| `--name --keep 7d` | 481, 464, 432 | | 1,490, 1,320, 997 | |
| `--name --mirror` | 445, 488, 372 | | 1,359, 1,221, 1,110 | |
| the same, with nothing changed | 283, 280, 264 | | | |
| rclone, with 32 transfers | 252, 245, 233 | 197, 222, 217 | 1,070, 1,138, 1,033 | 966, 1,247, 1,071 |
| aws-cli | 67, 73, 66 | 63, 71, 68 | 188, 152, 152 | 190, 199, 171 |
| **A command for each such file, each minute** | 957, 1,051, 931 | 990, 963, 882 | 1,465, 1,525, 1,326 | 1,553, 1,483, 1,362 |

A large store through the gateway took 33, 27 and 31 CPU-seconds a GB, and in 0.1 32, 31 and 28. Both releases once measured 25, so these machines are probably slower than that one was.

**aws-cli's large store has 0.79 of its speed in 0.1.** We guessed that it is the price of holding parts, since the upload and the store no longer overlap. With `--hold-mib 0` it gave 154, 159 and 143 MB/s, which confirms that.
rclone then gave 100, 105 and 95. The default stays, as it gives the object a content ID, and on 100 Mbit/s aws-cli is three times as quick as it was.

**`get --list` has 0.73 of its speed in 0.1 here, and 0.93 in the set below.** `get --name` has 0.80 and 1.04, aws-cli's small fetches 0.80 and 0.93, and `get -o` 0.89 and 0.96. That was not traced. This set was not quite fair: late in each of 0.2's runs the other eight cores timed `--hold-mib 0`, while in 0.1's they were idle, because MinIO's run had failed.

**A mirror with nothing changed is slower than storing the files.** That was not traced either.

### An earlier set
9bc13c75, some sixty commits before the release, on two other machines. The second of them was short of processor at times.

| | store | by 0.1 | fetch | by 0.1 |
|---|---|---|---|---|
| **Files of 256 KiB, each second:** the gateway | 403, 463, 404 | 376, 363, 398 | 1,515, 1,740, 1,625 | 1,605, 1,571, 1,686 |
| on disk | 316, 334, 310 | 256, 299, 261 | 1,507, 1,667, 1,468 | 1,367, 1,564, 1,506 |
| the Go package | 393, 502, 404 | 388, 379, 418 | 1,642, 2,023, 1,621 | 1,645, 1,756, 1,852 |
| the gateway, one at a time | 56, 67, 56 | 52, 56, 57 | 391, 448, 363 | 408, 406, 407 |
| on disk | 52, 58, 49 | 37, 38, 36 | 388, 481, 353 | 518, 463, 353 |
| the Go package, one at a time | 59, 74, 59 | 53, 57, 50 | 454, 549, 484 | 494, 537, 468 |
| `put`, `get --list` | 440, 482, 451 | 270, 384, 361 | 1,118, 1,236, 1,173 | 973, 1,316, 1,267 |
| `--name` | 419, 446, 387 | 291, 350, 330 | 1,207, 1,335, 945 | 988, 1,319, 1,156 |
| with a term | 302, 419, 393 | | 827, 1,216, 1,196 | |
| a mirror | 292, 417, 386 | | 1,233, 1,112, 1,074 | |
| unchanged | 273, 323, 335 | | | |
| rclone | 213, 232, 179 | 141, 185, 162 | 1,044, 1,114, 956 | 754, 972, 862 |
| aws-cli | 48, 71, 67 | 45, 63, 51 | 99, 180, 151 | 162, 169, 163 |
| **A command for each, each minute** | 863, 952, 865 | 879, 909, 941 | 1,224, 1,347, 1,344 | 1,562, 1,445, 1,431 |
| **Two files of 256 MiB, MB/s:** the gateway | 206, 262, 217 | 221, 232, 258 | 1,169, 1,605, 1,152 | 1,278, 1,302, 1,451 |
| on disk | 211, 239, 210 | 249, 250, 220 | 1,182, 1,245, 1,204 | 1,269, 1,550, 1,218 |
| the Go package | 230, 288, 232 | 234, 290, 246 | 1,592, 2,051, 1,513 | 1,582, 1,994, 1,573 |
| **Eight:** the gateway | 199, 183, 209 | 196, 187, 213 | 1,150, 1,125, 1,184 | 1,203, 975, 1,423 |
| on disk | 192, 203, 187 | 203, 187, 200 | 1,052, 1,040, 1,091 | 1,081, 1,101, 912 |
| **1 GiB:** `put`, `get -o` | 232, 256, 241 | 225, 210, 263 | 847, 1,003, 993 | 1,038, 832, 1,125 |
| pipes | 187, 176, 191 | 186, 161, 197 | 593, 415, 613 | 620, 398, 653 |
| `--name` | 238, 219, 227 | 218, 224, 262 | 1,026, 1,144, 1,004 | 955, 998, 1,134 |
| with a term | 247, 219, 257 | | 1,086, 1,002, 1,179 | |
| a mirror | 256, 268, 231 | | 1,097, 1,251, 1,152 | |
| rclone | 89, 89, 87 | 86, 85, 82 | 314, 321, 302 | 285, 297, 277 |
| aws-cli | 106, 109, 109 | 124, 143, 153 | 248, 261, 258 | 169, 261, 258 |

Two large files on disk first looked like a loss of 15%. Eight files, and the release's own set, did not bear that out.

## Storms
`drill storm --target --calm 0.6`, three side by side, and the releases in turn, each with its own drill. In all twelve no fetch failed, the liar was banned, no honest host was banned or robbed, and the drill said that the storm counts.

| case | release | seed | heal time | forecast | fetch p99, times calm | stores taken | slowest restore | wire bytes a lost byte |
|---|---|---|---|---|---|---|---|---|
| 5% at once | 0.2 | 849774911 | 0.82 | 0.82 | 1.14 | 0.31 | 0.82 | 1.28 |
| | | 883183114 | 0.84 | 0.82 | 1.39 | 0.28 | 0.84 | 1.28 |
| | | 442701582 | 0.85 | 0.82 | 0.87 | 0.26 | 0.85 | 1.30 |
| | 0.1 | 201936879 | 0.81 | 0.80 | 1.30 | 0.92 | 0.83 | 1.23 |
| | | 797199455 | 0.80 | 0.81 | 1.71 | 0.67 | 0.64 | 1.21 |
| | | 276814871 | 0.79 | 0.81 | 1.48 | 0.42 | 0.74 | 1.21 |
| a region | 0.2 | 352221462 | 0.51 | 0.82 | 1.05 | 0.30 | 0.83 | 1.23 |
| | | 152038315 | 0.50 | 0.82 | 1.55 | 0.42 | 0.93 | 1.21 |
| | | 960252934 | 0.55 | 0.82 | 1.43 | 0.37 | 0.73 | 1.27 |
| | 0.1 | 460389821 | 0.48 | 0.81 | 1.16 | 0.88 | 0.68 | 1.20 |
| | | 281806510 | 0.50 | 0.80 | 1.14 | 0.52 | 0.71 | 1.22 |
| | | 867611083 | 0.57 | 0.80 | 0.93 | 0.54 | 0.75 | 1.22 |

At once, 0.2 is 5% slower, and its helpers send 5% more: 1.16 to 1.17 bytes for each lost, against 1.10 to 1.12. That would explain it, but why they do was not traced.
A storm counts only if a quarter of the stores are taken, and 0.2 is close to that.

### Against the first version
The first try was `drill storm --true-weight --random 0.05 --over 0 --calm 0.6`. 0f04413 never began it: its keeper forecast 1.1 deadlines, and took no stores. c95bec3b healed it in 0.91, with a forecast of 0.98, so it too was full, and took none during the run.

So both ran a lighter one, side by side on six cores each, with their own drills:
`drill storm --true-weight --hosts 60 --weight 4.5 --link 1200kbit --slow-speed 0.25 --liar --random 0.05 --over 0 --calm 0.6 --give-up 3`.

| | seed | a host holds, for the same bytes of files | heal time | wire bytes a lost byte | fetch p99, times calm | stores taken |
|---|---|---|---|---|---|---|
| 0f04413 | 426130994 | 121 MB | 0.95 | 2.40 | 1.23 | 34 of 34 |
| 0.2 | 232951500 | 156 MB | 0.67 | 1.33 | 1.72 | 26 of 27 |

Both had under 200 fetches, which is too few for the storm to count by the drill's rule. No fetch failed.

## The model
**Corrected later:** under `--outages home` the heal times here are about half of what they should be, and the forecasts leave disks out ([B5061](bugs/b5061-the-model-hides-uneven-seats.md)).

Each is `drill model --targets-storm --keepers 1`, with these flags. One keeper avoids [B3430](bugs/b3430-the-model-starves-all-keepers-but-one.md).

| flags | seeds | figures |
|---|---|---|
| `--hard-disks --age 30` | 791667749, 580969599, 730442602 | Heal time 0.76, 0.76, 0.83, for 4.9, 5.1 and 5.4% of the shelves. Forecast 0.86 to 0.87 |
| `--hosts 4000 --groups 16000 --space 80GB --age 10 --days 20 --first-storm -1 --outages home` | 436724953, 946704226, 381148711 | 2.12, 2.09, 2.09 shelves sent for each lost. The first was stopped at day 29.8 |
| The same with no `--outages` | 84609854, 597123101, 684068758 | 1.03, 1.04, 1.04 |
| `--hosts 1000 --groups 23200 --space 465GB --hard-disks --outages home --age 10 --days 10 --first-storm -1`, which is 1.6 PB | 320091579, 550596783, 421469842 | Mean upload 1.09, 1.06, 1.09 TB a month; p99 2.9, 3.0, 2.8. Shelves sent 2.18, 2.17, 2.16 |
| `--hosts 1000 --groups 29000 --space 580GB --hard-disks --sides 2 --outages home --age 14 --days 6.2 --first-storm 6` | 43160695, 554896826, 719964797 | Heal time 0.85, 0.60, 0.66, for 7.4, 5.3 and 6.0% of the shelves. Forecast 1.19, 1.25, 1.24. Upload 1.42, 1.50, 1.53 TB. Shelves sent 2.10, 2.28, 2.21 |

No honest host was banned. **Seed 730442602 counted 758 good shelves as moved wrongly,** which is about one host's, where the other two of that row had none. That was not traced, and the count was not kept for the other rows.

## Links and peaks
0.1 ran once, under 0.2's drill, which has these cases. Each of its `get-big` runs ended at the Go package, since that drill's client cannot speak to 0.1's keepers. So its later cases on 1 Gbit/s did not run.

| case | 0.2 | 0.1 |
|---|---|---|
| `big`, MB/s | 9.95, 10.33, 9.78 | 2.98 |
| `big-gateway`; `big-package` | 9.08, 9.03, 9.38; 10.21, 9.62, 10.27 | |
| `aws-cli` | 8.41, 8.69, 8.79 | 2.85 |
| `bad-relay` | 8.13, 7.95, 7.97 | |
| `get-big`: command; gateway; package | 10.2, 9.3, 8.5; 9.2, 9.5, 9.4; 9.5, 9.4, 10.1 | 8.8; 8.7 |
| 1 Gbit/s: `big` | 33.6, 33.3, 34.1 | |
| with 120 hosts and 2 GiB, on twelve cores | 51.6 | |
| `get-big` | 66.8, 67.2, 73.0; 68.1, 66.1, 68.2; 66.2, 72.7, 70.7 | 29.5; 33.4 |
| `get-small` | 67.3, 66.1, 65.3 | |
| 10 Gbit/s: `get-big` | 199, 191, 186; 91, 94, 90; 86, 91, 82 | 98; 48 |
| `trips`: at the leader, ms; elsewhere; PUTs a second | 391, 387, 387; 452, 449, 450; 51, 45, 46 | 522; 646; 18 |
| `flood`: fetch p99, times calm; in ms | 6.2, 8.2, 9.5; 480, 719, 655 | 50; 15,008. 1,382 stores failed |
| with the drill on four other cores | 0.7, 1.7, 1.4; 108, 87, 106 | |
| `hosts`: the slowest store, s; PUT | 2.1, 2.5, 2.7; 3.5, 4.2, 4.8 | 12.8; 7.0 |
| `leader` | 4.2, 3.6, 6.0; 4.5, 4.9, 6.8 | 7 calls failed |
| `silent-hosts`, seeds 915001 and 915002: fetch p99, times calm, of a gateway; of commands | 1.08, 0.89; 1.16, 1.47 | |
| store p50, likewise | 1.17, 1.19; 0.91, 0.95 | |
| store p99 | 3.70, 2.18; 2.52, 2.80 | |
| the slowest store, s | 4.8, 3.6; 5.0, 3.6 | |

0.1's `hosts` and `leader` came last in their turn, which ended after 200 s. That cut off the read-back of `hosts`, and may be why the calls of `leader` failed, so the page leaves that cell empty. A third `silent-hosts` was cut off likewise.

`drill scale proofs`, three side by side on eight cores each: 68.8, 70.9 and 70.9 thousand in a keeper's CPU-second, and in 0.1 72.6, 74.4 and 74.5.

## What could not be measured
- **`drill links --cases paused-keeper` fails,** in three runs of three: `the long put failed, or ended early (<nil>)`. The `put` had exited 0. The drill sizes its files in `filesASecond` as if each byte were sent 3.84 times, so a `put` through relays probably runs out of them.
  `silent-keeper` and `unreachable` use the same long `put`, and were not tried. `drill peak --cases leader` covers a paused keeper.
- **MinIO.** `cmd/drill/minio.sh --small 1500 --lone 100 --large 4` failed at a PUT in three runs of three, with 2025-01-20 from conda-forge. The rest of the error was not kept.
- **Not run:** real machines, the harsh storm of outages, a storm of a fifth, a crowd, the processor time of sums, and the S3 benchmark in Go.

## Older figures
These stood on the page before this release's runs, in these words. Each names its build, and 0f04413 is the first version.

### Healing
*Heal time* is the longest that any slot takes from its loss until a new host has proved it. It is given as a share of the deadline, so 1 is just in time.
`drill storm --target` gives each of 100 hosts its share of 2 PB, on 2 Mbit/s with a deadline of 2 minutes. One host lies, and five are slow without knowing it. Hosts are lost while clients store and fetch.
Each run had a fresh seed and 10 or 11 cores of an AMD EPYC virtual machine, with its disks in memory, at 2e387c57 (the third row at 26a4159a, and the fourth at e550b32a). The first two rows are from 16 cores, at c8a4ef1a. With fewer cores, fetches also wait for the test bed.

| case | heal time | fetch p99, times calm | command: `bin/drill storm` |
|---|---|---|---|
| 5% go at once | 0.81, 0.81, 0.84 | 1.4, 1.2, 1.1 | `--target --random 0.05 --over 0 --calm 0.6` |
| A region leaves over a third of the deadline | 0.57, 0.52, 0.56 | 1.2, 1.0, 1.2 | `--target --calm 0.6` |
| 5% at once, with large files alone and no liar | 0.74, 0.75, 0.76 | | the first, with `--large-share 1 --liar=false --calm 0.2` |
| 5% at once, with small files, whose audits take a sixth of the links, so that the swarm is full and takes no stores. Three other runs, on a machine that was [short of processor](a-storm-of-small-files.md#the-straggler), took up to 1.33 | 0.92, 0.92, 0.93 | 1.0, 1.2, 1.4 | `--true-weight --link 1200kbit --liar --random 0.05 --over 0 --calm 0.6` |
| A fifth go at once. No file was lost | 3.74, 3.87, 4.05 | | `--target --random 0.2 --over 0 --calm 0.1` |

No fetch failed, and restores kept 0.70 of their links or more. In the slowest run of the last row, 11 slots were moved off one honest host; in no other run were any.
In the first row keepers had forecast 0.82. The loss then leaves the swarm full, so in the first two rows only 0.27 to 0.57 of the stores were taken. The p99 was 304 to 396 ms in those storms.

With large files alone, hosts sent each other at most 1.19 bytes for each byte lost, and helpers read 3.2 bytes for each that they sent. In the first row those were 1.23 and 3.9.
[The journal](what-helpers-read.md#on-fresh-seeds) has every run.

These storms ran on small virtual machines, with [the drill's commands for many machines](../cmd/drill/doc.go):

| case | heal time | build |
|---|---|---|
| 60 machines with the weight of 2.06 PB, at the target's own rates: 100 Mbit/s, 60 ms, files of 31 MB on average, and disks of 150 reads and 150 MB a second, with only shelves' heads and lists cached (1.09 with nothing). 5% go at once. The links alone need 0.47, and the journal shows [where the rest goes](where-the-time-goes.md) | 0.96, 0.94, 0.94 | 91871831, with one change |
| The same with no cap on the disks | 0.93 | the same |
| On capped disks with the weight of 2.45 PB | 1.19 | 91871831 |
| 10,000 hosts on 250 machines, with 1.25 million small files, no limit on the links and a deadline of 6 minutes. 5% leave and a keeper dies | 0.45 | before e926831 |

### Stores and fetches
`taskset -c 0-7 bin/drill files --keepers 3 --small 1500 --lone 100 --large 2`, with the whole network on eight idle cores of an AMD EPYC machine. Each figure is the median of three alternating runs, with the worst in brackets.

| | at 6cd66393 | release 0.1.0 |
|---|---|---|
| store files of 256 KiB, 32 at once, each second | 277 (261) | 399 (263) |
| store them one at a time, each second | 35 (34) | 58 (52) |
| store 256 MiB, MB/s | 289 (277) | 282 (138) |
| fetch files of 256 KiB, 32 at once, each second | 1,556 (1,517) | 1,543 (1,256) |
| fetch them one at a time, each second | 459 (391) | 387 (373) |
| fetch 256 MiB, MB/s | 1,359 (1,339) | 1,349 (1,324) |

**Small stores are slower than in 0.1.0,** probably because witnesses sync a mark before each is acknowledged. Here they all share one disk. [The journal](what-the-fixes-cost.md) has every run.

#### Release 0.1.0 beside other systems
The figures from here to the end of [S3](#s3) have not been measured since 0.1.0, so expect small stores to be slower by as much.

`taskset -c 0-7 bin/drill files --keepers 3 --giant 1`, with the whole network on eight cores of an AMD EPYC virtual machine (AVX2, one disk), at 2e387c57. Each figure is the median of five
alternating runs, with the worst in brackets. Files go through the gateway, every byte is checked, and fetches come from the hosts' page cache.

| | 0.1.0 | 0f04413 | MinIO | floor |
|---|---|---|---|---|
| store 256 MiB, MB/s | 264 (258) | 145 (119) | 378 (362) | 575 (526) |
| its CPU-seconds for each GB, in all nodes | 25 (25) | 17 (20) | | 9 (10) |
| store 2 GiB, MB/s | 161 (132) | 135 (97) | 388 (378) | 369 (350) |
| store files of 256 KiB, 32 at once, each second | 377 (357) | 311 (311) | 193 (159) | |
| store one such file alone, ms | 16.3 (16.8) | 15.0 (16.5) | 9.8 (10.9) | |
| fetch files of 256 KiB, 32 at once, each second | 1,586 (1,482) | 1,689 (1,516) | 463 (373) | |
| fetch 256 MiB, MB/s | 1,241 (1,145) | 1,365 (1,242) | 481 (462) | |

**The store of 2 GiB misses its goal of 1.5 times 0f04413,** [probably for the disk](stores-near-the-floor.md#the-store-of-2-gib). In the other rows the limit is processor time.
0.1.0 writes 3.84 bytes for each byte of file, 0f04413 (`--holdfast`) writes 3, and MinIO 2. The *floor* (`--via floor`) only sends, hashes and syncs the 3.84 bytes.
MinIO (2025-01-20) ran afterwards, as 16 servers with TLS: `cmd/drill/minio.sh --small 1000 --lone 100 --large 2 --giant 1`.

The other interfaces were timed as whole commands against `holdfast dev --hosts 40 --keepers 3`, likewise, but three times and with all files in memory:

| | store | by 0f04413 | fetch | by 0f04413 |
|---|---|---|---|---|
| 1 GiB in MB/s: `put`, `get -o` | 293 (261) | 182 (177) | **1,045** (1,023) | 1,272 (1,212) |
| through pipes | 251 (234) | 143 (135) | 683 (648) | 760 (723) |
| the Go package | 298 (290) | 180 (173) | 1,244 (1,100) | 1,277 (1,240) |
| with `--name` | 290 (272) | | 1,080 (997) | |
| S3, by `rclone copyto` | 119 (116) | | 316 (294) | |
| Files of 256 KiB each second: `put`, `get --list` | 447 (424) | 367 (350) | 1,161 (1,013) | 1,167 (1,073) |
| the Go package, 32 at once | **472** (458) | 467 (439) | **1,226** (1,065) | 1,477 (1,309) |
| with `--name` | 447 (429) | | 1,210 (986) | |
| S3, by `rclone copy --transfers 32` | 231 (225) | | 820 (790) | |
| One command for one such file, ms | 61 (62) | 56 (62) | **43** (44) | 36 (41) |

Figures in bold miss their goals: 1.2 times the speed of 0f04413 for small stores, and 0.9 for fetches.

Over capped links, on the same cores and commit:

| `bin/drill` | | each run |
|---|---|---|
| `links`: 100 Mbit/s, and a round trip of 60 ms | share of the operator's link that a restore uses | 83%, 87% |
| | round trips to fetch 64 KiB: the first time, and later | 4.2 and 2.3, twice |
| `crowd --link 1mbit --reader-link 10mbit --ways file,pipe,gateway`: 48 operators read one file of 16 parts from 200 hosts | share of the hosts' upload that the file takes with `get -o` (at 808b3dcd, with `--round-trip 60ms`) | 55%, 61% |
| | through pipes, and through gateways. Both [miss the goal of half](a-crowd-on-one-file.md#which-parts-to-fetch-ahead) | 46% and 44% |

To store or fetch 30 GB, a command took at most 291 MiB of memory and 1.25 GiB of temporary space, and a gateway 405 MiB: [details](files-in-parts.md#at-3-gb-and-at-30).

### Links
`bin/drill links --cases CASE`, with 40 hosts on 100 Mbit/s, round trips of 60 ms and disks in memory. Each case had three to eight EPYC cores, and `--operator-link 1gbit --mtu 9000` for the second column.
Figures are MB/s at 76b5f670: the median of three runs, and the worst. [The journal](where-a-stores-time-goes.md) says where the time goes.

| case | operator on 100 Mbit/s | on 1 Gbit/s |
|---|---|---|
| `big`: store 256 MiB [through relays](../docs/design.md#relays) | 9.7 (9.3) | 26.5 (26.0) |
| `aws-cli`; `bad-relay` | 7.6 (7.1); 8.4 (8.2) | |
| `get-big`: restore 256 MiB | 9.3 (9.3) | 66 (65) |
| `get-small --bulk 300MiB`: files of 64 to 256 KiB | | 66 (65), in 195 MiB of memory |

### Silent machines
`bin/drill links --cases CASE`, with 40 hosts, round trips of 60 ms and files of 256 KiB. The cases ran side by side, on four to nine cores each of an AMD EPYC virtual machine. Each figure is over the 100 s after the fault, and the worst of seeds 7200 to 7202, at 127e8ac7.
No call failed, but for the stores that the flood had refused as busy.

| case | | a long-lived client | fresh commands |
|---|---|---|---|
| `silent-hosts`: 5% go silent, and 5% are 400 ms late | fetch p99, times calm | 1.21 | 1.30 |
| | store median, times calm | 1.03 | 1.04 |
| | store p99, times calm | 2.92 | 2.67 |
| `silent-keeper`: one of three, which led etcd in the first seed | store p99 | 1.6 s | 2.4 s |
| | a long `put`'s pace, of calm | 0.93 | |
| `paused-keeper`: likewise | store p99 | 1.6 s | 2.6 s |
| | a long `put`'s pace | 0.97 | |
| `unreachable`: a host that only this client cannot reach | a long `put`'s pace | 0.88 | |
| `flood`: five times the stores that the links can take | fetch p99, times calm | 1.34 | 1.53 |

`bin/drill peak` times the worst cases, with 40 hosts and three keepers. All nodes share four EPYC cores, or eight for `flood` and `trips`. A figure in brackets is the worst of three runs, beside their median, and the others are single runs:

| case | | |
|---|---|---|
| `flood`: stores at [three times their peak](stores-give-way-to-processors.md), on full cores | fetch p99, of that at half the peak: with the drill on other cores (`cmd/drill/pinned.sh`); [on the same](bugs/b1705-admission-ignores-processors.md) | 1.1 (1.6); 5.6 (9.4) |
| | a refusal, median, likewise | 1; 4 ms |
| `hosts`, at 60 ms: one is paused | [the slowest store](the-slowest-store.md) or S3 PUT | 2.9 s (3.1) |
| `leader`: likewise; with three plain keepers | | 3.9 s (6.5); 5.1 s |
| `trips`, at 60 ms | a store of 1 kB: at etcd's leader; elsewhere | 388 (388); 450 (451) ms |
| | S3 PUTs from 32 writers | 46 (45) a second |

### S3
`go test -C s3 ./cmd/holdfast-s3 -run xxx -bench S3 -benchtime 1x`, with 36 hosts, three keepers, the front and the client on one AMD EPYC virtual machine. Everything is read back.
MinIO (2025-01-20) is one process that keeps one copy, where Holdfast writes to 24 hosts. aws-cli and rclone 1.60 have their default settings.

| | a front | MinIO | a front, with `-round-trip 60ms -large 160` |
|---|---|---|---|
| a plain store of 1 kB, median | 12 ms | | 579 ms |
| a lone PUT of 1 kB, median | 17 ms | 2 ms | 539 ms |
| PUTs of 1 kB a second, from 32 writers | 794 | 1,680 | 25 |
| a large file by `holdfast put`, MB/s | 327 | | 2.83 |
| by aws-cli, in parts of 8 MiB | 47 | 53 | 2.52 |
| by rclone, in parts of 5 MiB | 116 | 246 | |
| by Amazon's Go library, in parts of 64 MiB | | | 2.70 |
| one GET of what aws-cli uploaded | | | 9.06 |

The first two columns are medians of three runs with 1 GiB on 32 idle cores, at cdd23d8c with aws-cli 2.9. The last is of one run on two cores with links of 100 Mbit/s, at 2e387c57 with aws-cli 1.45.
So multipart uploads reach 0.9 of `put`'s speed on such a link, but [not the aim of 0.7 on loopback](the-s3-front.md#speed).

### Proofs
| | 0f04413 | now |
|---|---|---|
| bytes on the wire for a slot, at the target's mix of files | 3,057 | 2,736 |
| seeks for it | 2.15 | 1.64 |
| thousands that a keeper checks in a CPU-second, on 4 cores | 56 (54) | 80 (76) |
| on 8 cores | 51 (45) | 67 (61) |

The first two come from `go test ./internal/format/slot -run WhatAProofCosts -v`, which traces the prover's reads and times no disk.
The others are medians of five alternating runs of `drill scale proofs`, with the worst in brackets, at 2e387c57 on an EPYC virtual machine.

Under [sums](../docs/keepers.md#choose-the-proofs) a slot takes 136 bytes at the target's mix, by `-run WhatASumCosts`. A keeper checks about as many in a CPU-second as by Merkle proofs, which [misses the aim of 150,000](sums.md#both-ways-on-one-swarm).

### Other measurements
These were measured on four or five cores of a busy Xeon, most of them once, when each feature was added. They have not been repeated on the release's commit.

| case | figure | how |
|---|---|---|
| The largest host, while 150 restores read large files from 26 hosts at 20 Mbit/s | 164 MiB | `holdfast get --list` on real processes: [details](a-hosts-memory.md#under-the-lane-code) |
| A read with no keeper, among 2,000 hosts that are 60 ms away, with 16 of the file's 24 silent | One file takes 2.7 s and 3 to 4 MB of traffic, and 1,000 files take 7.6 s. A keeper that hangs adds 10 s | `go test ./e2e -run xxx -bench ReadsWithoutKeepers -benchtime 1x -v` |
| 100,000 files of 1 kB, stored under a name | 15 s on two EPYC cores, and 4.84 times their bytes on the hosts' disks | `holdfast put --name`, and `du` |
| Keepers that cannot call each other exchange news of 40,000 hosts through etcd | 4.1 MB and 87 ms for each round of 5 s | `go test ./internal/keeper/catalog -run xxx -bench PostTheTargetsGossip -benchtime 120x` |

At the target, a read with no keeper would take [about 30 s and 78 MB](reads-without-keepers.md), by extrapolation.
