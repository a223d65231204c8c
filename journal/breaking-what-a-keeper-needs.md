# Breaking each thing that a keeper needs

Someone who had not written [the mends for stalls](a-keeper-gives-up-its-work.md) broke a keeper in 26 ways, under load. Each time repair had to finish
within the deadline, or `status` had to say why not. One broken keeper among several seldom held up repair. But with a lone keeper, or all at once, the process
died or `status` blamed the hosts, and a link that dropped only large packets cost honest hosts their shelves. We mended eight faults. Two breaks still get no answer.

## How
`holdfast dev` with 20 hosts, 3 of 9 and a deadline of 40 s, with two stores and four fetches a second. A second after the break, two hosts were killed and two
deleted their shelves, the broken keeper's own first. The break lasted a deadline, and nothing restarted a keeper that died. Disks were ext4 on a loop device:
filled, made read-only by an error, shut down, or frozen. We polled `status`, each keeper, the dashboard and `/metrics`.

A number is the seconds until `inspect` found every slot on a live host's disk. It includes the scan, on a busy machine, so differences of ten seconds mean
nothing. Otherwise repair did not finish: *said* is when `status` first gave the cause, *not first* means that its last report began with something else, and
*no answer* that it exited with `unavailable`. † means that a keeper's process ended. Each cell is **before / after** the mends, a single run each; – was not run.
*After* is the last run of that case, and not all of those had the later mends.

| broken | a lone keeper | one member of three | a fourth, no member | all three |
|---|---|---|---|---|
| nothing | 22 / – | – / 12 | 16 / 10 |  |
| disk full | **no answer** † / 15 | 11 † / 16 | 12 / 30 | **not first** † / said 5 |
| disk read-only | **no answer** † / said 5 | 12 † / 29 | 15 † / 12 | **no answer** † / said 5 |
| disk gives EIO | **no answer** † / said 4 | 17 † / 21 | 11 † / 19 | **no answer** † / said 5 |
| disk hangs | **not first** / said 7 | 14 / 12 | 12 / 12 | **not first** / said 8 |
| index deleted | 13 / – | 13 / – | 14 / – | 13 / – |
| the same, and a restart | – / 12 | – / 13 | – / 21 | – / 22 |
| index garbled | 11 / – | 12 / – | 15 / – | 22 / – |
| the same, and a restart | – / 18 | – / 13 | – / 14 | – / 25 |
| index read-only | 22 / – | 21 / – | 21 / – | 12 / – |
| etcd's quota | **not first** / said 0 |  |  | **not first** / said 0 |
| cut off from other keepers |  | 18 / 14 | 14 / 14 | said 3 / said 3 |
| etcd's ports blocked | said 3 / said 3 | 12 / 15 | 13 / 12 | said 3 / said 3 |
| 45 descriptors | said 12 † / said 4 | 14 / 15 | 12 / 26 | said 4 † / **not first** † |
| 8 descriptors | **no answer** † / **no answer** † | 14 † / 13 † | 12 / 15 | **no answer** † / **no answer** † |
| links to all hosts cut | **not first** / said 5 | 10 / – | 13 / – | **not first** / – |
| to 14 of 20 | **not first** / said 5 | 12 / 9 | 12 / – | **not first** / said 6 |
| to 4 of 20 | 17 / 16 | 15 / 17 | 11 / – | 31 / 18 |
| to all, one way | **not first** / said 5 | 11 / 13 | 15 / – | **not first** / said 6 |
| packets over 1,200 bytes dropped | **no cause** / said 7 | 16 / 17 | **no cause** / 10 | **no cause** / said 11 |
| stopped 0.4 s in 0.5 | 11 / – | 12 / – | 12 / – | 12 / – |
| 1 s in 1.1 | **not first** / said 7 | 14 / 15 | 15 / – | **not first** / said 4 |
| 10 s in 12 | **not first** / said 10 | 13 / 12 | 11 / – | **not first** / said 10 |
| nice 19, beside four busy loops | – / **no answer** | – / 12 | – / 11 | – / **no answer** |
| down 0.2 s, up 15 | 15 / – | 19 / – | 18 / – | 20 / – |
| down 7 s, up 7 | said 38 / said 37 | 11 / 12 | 16 / – | said 38 / said 40 |
| down 1 s, up 2 | said 21 / said 12 | 15 / 15 | 17 / – | **no cause** / said 8 |

In these runs no fetch gave wrong bytes or `not_found`, and every acknowledged file had all its slots again once the break was mended. `status` never
warned before a break. After the mends it was never green from the twelfth second on, in a run that did not heal.

## What we mended
| fault | mend | other options, rejected by reasoning |
|---|---|---|
| Large packets were dropped. Pings passed and proofs did not, so shelves were given up as stalled and a host was convicted. The dashboard said that 46 files could not be read, while every fetch worked | three pings in a grace carry 1,500 bytes each way, and all do until one is answered. The fault is then a silence, which witnesses judge | stopping the clock when many hosts stall lets stallers stop it with no witness. Padding every ping is 24 MB/s at the target |
| A keeper with one live host of its own saw no wide silence. It kept its groups and repaired none | after a move fails it pings 32 good hosts, drawn by seats, and is cut off if it misses most | counting failed moves: hosts can fail those |
| etcd panics at the first write that the disk refuses, and so does Pebble. A lone keeper's fetches stopped with it | the goroutine that failed is stopped for good and the member is cut off from its peers. The keeper goes on, and exits once its disk works | restarting etcd in place: the old one still holds its files' locks. Exiting at once: it cannot start on that disk |
| A keeper that was dead, or had no session, left `status` green | a warning after a grace, with its own reason if it answers; `keepers_absent` | |
| The first warning and the dashboard's headline blamed hosts | keepers' troubles come first, and the headline is "Repair may have stopped"; `keepers_failing` | |
| The dashboard needed a session | it falls back on what a keeper last knew. `/metrics` does not, as old figures would fire alerts; `NoQuorum` fires instead | |
| Hosts' idle connections held a lone keeper's last descriptors, so `status` could not connect | a server that cannot accept closes its idle connections | |
| `stat` had no last proof after a restart | it gives the earliest date that the proof can have | writing proofs down; a challenge for each `stat`, which strangers could order |

## What I had wrong
- Padding seemed enough, as the fourth keeper healed in 22 s with it. A second run did not heal: that keeper had few hosts. After the second mend, three runs in which
  all its hosts had left beforehand healed in 9, 10 and 15 s.
- At first a keeper with a dead etcd also waited for its descriptors to come back. But a restart is the cure for those, so it now waits only for the disk.
- The first runs with a restart after damage to the index paired a new client with an old swarm, on overloaded cores. No fetch worked, and healing took up to 44 s. The table has the runs with one build.

## Not done
- **If every keeper has almost no descriptors, or almost no processor, none can answer.** `status` exits with `unavailable`, and the cause is in the logs alone.
- With 45 descriptors on all three, `status` gave the cause at 5 s. Two members then exited, and the third spoke only of the quorum.
- If all keepers are down half of the time, `status` warns or fails from the first second, but names the restarts only with the third session, at 37 to 40 s.
- Stores that fail at a keeper leave shelves to be dropped. In a swarm this small that passed for a surge of drops, and `status` suspected a stolen key.
- Keepers that all miss a fifth of the hosts move those hosts' shelves after two graces, as designed, and warn.
- A keeper cannot start on a disk that refuses writes, and Pebble still ends the process if a write fails in its own background work.
