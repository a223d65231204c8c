# Every run of the check

No run is left out or repeated until it passes. Unless flags are given, a run has 32 hosts, 4 of 12 and a deadline of 60 s.
*Busy* is the mean for the cores that the run was given, and *load* the highest on the whole machine of 32 cores.
Each bug that is named has a file in journal/bugs.

## At f0f747d, where the list was made
Up to four ran at once on eight cores. The scenarios grew a little during the first ten runs. Of these 59, 13 broke a promise:

| scenario | broke | bug |
|---|---|---|
| `rot` | P1, P11, P12, P24 | B7 |
| `denial`, `catalog-away`, `catalog-twice` | P10, P16, P35, P46 | B20 |
| `catalog-twice` | P47 | B27 |
| `exodus`, `bad-keeper` | P25 | B22 |
| `stallers` | P4, P10, P25, P46 | B36 |
| `rollback` | P17 | B40 |

| scenario | seed | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|
| bad-keeper | 1 | 3 | 4172 | 855 | 19 | 71% | 170 | kept | disk-full |
| bad-keeper | 2 | 3 | 4185 | 899 | 18 | 76% | 437 | **P25** |  |
| brink | 1 | 3 | 3613 | 737 | 48 | 83% | 234 | kept |  |
| brink | 4 | 1 | 3209 | 789 | 42 | 70% | 372 | kept |  |
| calm | 1 | 3 | 1755 | 315 | 0 | 58% | 160 | kept |  |
| catalog-away | 1 | 3 | 3895 | 788 | 7 | 59% | 192 | kept | no-keeper |
| catalog-away | 2 | 3 | 3542 | 801 | 6 | 73% | 389 | **P10 P16 P35** | no-keeper, no-quorum |
| catalog-away | 4 | 1 | 3463 | 803 | 6 | 61% | 144 | kept | no-keeper |
| catalog-flood | 1 | 3 | 3899 | 2621 | 9 | 85% | 234 | kept | no-keeper |
| catalog-flood | 2 | 3 | 4173 | 2796 | 8 | 73% | 362 | kept | no-keeper |
| catalog-flood `--hosts 14` | 3 | 3 | 2930 | 2574 | 10 | 54% | 182 | kept | no-keeper |
| catalog-flood | 4 | 1 | 3942 | 2765 | 8 | 67% | 164 | kept | no-keeper |
| catalog-twice | 1 | 3 | 2207 | 419 | 6 | 74% | 170 | kept | no-keeper |
| catalog-twice | 2 | 3 | 2889 | 692 | 6 | 62% | 144 | **P10 P16 P35 P47** | no-keeper |
| catalog-twice | 3 | 3 | 1640 | 361 | 6 | 74% | 437 | kept | no-keeper |
| catalog-twice | 5 | 3 | 2605 | 484 | 6 | 44% | 247 | kept | no-keeper |
| denial | 1 | 3 | 2306 | 431 | 3 | 85% | 168 | **P10 P16 P35** | just-back, no-keeper |
| denial | 4 | 1 | 2292 | 587 | 3 | 69% | 237 | **P10 P16 P35 P46** | no-keeper, no-quorum |
| exodus | 1 | 3 | 2550 | 483 | 3 | 75% | 170 | **P25** |  |
| exodus `--hosts 16` | 2 | 3 | 3027 | 646 | 4 | 65% | 302 | kept |  |
| exodus | 4 | 1 | 2669 | 683 | 5 | 63% | 180 | kept |  |
| hosts | 1 | 3 | 3936 | 785 | 58 | 61% | 192 | kept |  |
| hosts `--shelf-size 64KiB` | 2 | 3 | 4328 | 902 | 50 | 65% | 99 | kept |  |
| hosts `--link 4mbit` | 3 | 3 | 2272 | 520 | 44 | 78% | 171 | kept |  |
| hosts `--deadline 30` | 5 | 3 | 1459 | 207 | 59 | 55% | 247 | kept |  |
| keepers | 1 | 3 | 3699 | 745 | 33 | 88% | 234 | kept | disk-full |
| keepers | 2 | 3 | 3583 | 751 | 27 | 63% | 144 | kept | disk-full |
| keepers | 3 | 3 | 2357 | 527 | 21 | 69% | 309 | kept | disk-full |
| mixed | 1 | 3 | 4604 | 2482 | 45 | 56% | 164 | void: the check let a frozen host wake |  |
| mixed | 2 | 3 | 4809 | 2149 | 48 | 72% | 181 | kept (at first P10 P25) | disk-full |
| mixed `--full-size` | 3 | 3 | 2821 | 1201 | 47 | 69% | 119 | kept |  |
| mixed | 4 | 1 | 4163 | 2182 | 43 | 71% | 181 | kept | no-keeper |
| mixed | 5 | 3 | 4234 | 2081 | 52 | 74% | 171 | kept | disk-full |
| mixed | 6 | 3 | 3809 | 1526 | 37 | 71% | 309 | kept | no-keeper |
| mixed `--link 8mbit` | 7 | 3 | 3960 | 1698 | 40 | 70% | 180 | kept | no-keeper |
| mixed `--deadline 30` | 8 | 1 | 2147 | 945 | 47 | 70% | 216 | kept | disk-full |
| mixed `--keepers 5` | 9 | 5 | 4084 | 1629 | 53 | 77% | 171 | kept |  |
| mixed `--hosts 15` | 10 | 3 | 4000 | 2414 | 43 | 64% | 104 | kept (at first P8 P33) | no-keeper |
| mixed `--deadline 30` | 11 | 3 | 2012 | 1306 | 54 | 71% | 236 | kept | disk-full |
| one-loss `--sabotage` | 1 | 3 | 1602 | 298 | 2 | 82% | 206 | **P1 P2 P3 P4 P9 P11 P12 P15 P16 P18 P24 P25 P30 P46 P47**, as it must |  |
| one-loss | 1 | 3 | 1642 | 297 | 1 | 60% | 302 | kept |  |
| quiet | 1 | 3 | 1392 | 265 | 16 | 78% | 218 | kept |  |
| quiet `--shelf-size 64KiB` | 2 | 3 | 1454 | 235 | 16 | 57% | 335 | kept |  |
| rollback | 1 | 3 | 3030 | 588 | 15 | 83% | 234 | **P17** (at first kept) | no-keeper |
| rollback | 2 | 3 | 2878 | 642 | 13 | 75% | 119 | kept | no-keeper |
| rollback `--hosts 15` | 3 | 3 | 2101 | 452 | 14 | 61% | 182 | kept | no-keeper, seats-lost |
| rollback | 4 | 1 | 3042 | 718 | 13 | 62% | 144 | **P17** | no-keeper |
| rot | 1 | 3 | 1659 | 287 | 18 | 66% | 180 | **P11 P12 P24** (at first kept) | destroyed |
| rot | 2 | 3 | 1478 | 361 | 18 | 68% | 145 | **P1 P11 P12 P24** | destroyed |
| stallers | 1 | 3 | 3337 | 662 | 8 | 83% | 180 | **P4 P46** | no-keeper |
| stallers | 2 | 3 | 3482 | 782 | 7 | 70% | 168 | kept |  |
| stallers `--hosts 15` | 3 | 3 | 2295 | 530 | 8 | 63% | 156 | **P10 P25** | no-keeper, no-quorum, no-room |
| stallers | 4 | 1 | 3072 | 734 | 7 | 66% | 180 | kept |  |
| stallers | 5 | 3 | 3060 | 569 | 8 | 36% | 247 | **P4 P46** | no-quorum |
| storm | 1 | 3 | 3751 | 2638 | 10 | 86% | 218 | kept |  |
| storm `--full-size` | 2 | 3 | 3754 | 2715 | 12 | 82% | 437 | kept |  |
| tight | 1 | 3 | 3736 | 727 | 27 | 80% | 170 | P11 P30, by the check's fault |  |
| tight | 2 | 3 | 4045 | 930 | 29 | 74% | 181 | kept |  |
| tight | 4 | 1 | 3504 | 1796 | 31 | 78% | 437 | kept |  |

One more run, `mixed --seed 7705`, broke P11 and P30, and its record was not kept: it may have been a loss, or the check's own fault.
Of four more runs of that seed, three kept every promise. The fourth broke P25 (B22) and P33, which was not traced.

### Where the check itself was wrong
Each was mended, and every record was judged again by the last judge.

| run | what it said | what was wrong |
|---|---|---|
| mixed 1 | P1, P5, P10, P24, P25 | A frozen host went on by itself. We infer that the kernel woke it when the shell that had started the check ended. Each node now has its own process session. The run counts for nothing |
| mixed 1 | P25 | `last_proof` may be earlier than the true one, which misleads nobody. Only a later one is now a violation |
| tight 1 | P11, P30 | What was freed was a try that had never reached all n hosts. And a file with two places on one shelf counted as damaged if either was empty, which we infer to be the second case. The ledger now has the group, and either place will do. That record lacks both, so it still fails |
| mixed 2 | P10, P25 | A slot came and went between two looks at its disk |
| mixed 10 | P8, P33 | It dated the seat's loss by an earlier try's slot |
| rollback 1, rot 1 | kept | The excuses `seats-lost` and `destroyed` were too wide |

## While the bugs were being fixed
The first six compare f0f747d with 045acc2, which reshaped the code, on two cores each. The others ran two at a time on four cores, each on the
newest commit as it began, in this order. So an early run lacks most of the fixes.

| commit | scenario | seed | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|---|
| f0f747d | catalog-away | 101 | 3 | 3836 | 594 | 6 | 56% | 120 | **P3** | just-back, no-keeper, no-room |
| f0f747d | mixed | 101 | 3 | 4394 | 1731 | 41 | 70% | 120 | kept | disk-full, no-keeper |
| f0f747d | rollback | 101 | 3 | 3324 | 652 | 14 | 62% | 119 | kept | no-keeper |
| 045acc2 | catalog-away | 101 | 3 | 3731 | 607 | 6 | 58% | 120 | kept | no-keeper |
| 045acc2 | mixed | 101 | 3 | 4447 | 1792 | 45 | 71% | 120 | **P1** | disk-full, no-keeper |
| 045acc2 | rollback | 101 | 3 | 3332 | 650 | 14 | 62% | 120 | kept | no-keeper |
| 2fce2e8 | mixed | 7705 | 3 | 3964 | 1765 | 46 | 86% | 160 | kept | no-keeper |
| 2fce2e8 | one-loss `--sabotage` | 31001 | 3 | 1714 | 306 | 1 | 91% | 160 | **P1 P2 P3 P4 P9 P11 P12 P15 P16 P18 P24 P25 P30 P46 P47**, as it must |  |
| 2fce2e8 | tight | 31002 | 3 | 3550 | 1132 | 33 | 80% | 147 | kept |  |
| b97ae71 | keepers | 31003 | 3 | 2895 | 529 | 30 | 73% | 210 | kept | disk-full |
| b97ae71 | hosts | 31005 | 3 | 3482 | 759 | 51 | 73% | 210 | kept |  |
| 8341f53 | brink | 31006 | 3 | 3231 | 640 | 56 | 81% | 193 | kept |  |
| e5c07c9 | storm | 31007 | 3 | 4328 | 2663 | 10 | 86% | 193 | **P11 P30** |  |
| 6ef6abe | catalog-flood | 31008 | 1 | 3932 | 2696 | 8 | 77% | 172 | kept | admins-word, no-keeper |
| 441dcdc | quiet | 31009 | 3 | 1222 | 225 | 16 | 75% | 172 | kept |  |
| 8255ba1 | calm | 31011 | 3 | 1656 | 325 | 0 | 75% | 317 | kept |  |
| 8255ba1 | mixed | 31010 | 3 | 4280 | 2197 | 40 | 81% | 355 | kept |  |
| 0828844 | one-loss | 31012 | 1 | 1428 | 338 | 1 | 85% | 355 | kept |  |
| 0828844 | bad-keeper | 31013 | 3 | 3405 | 779 | 19 | 69% | 187 | kept | disk-full |
| 0828844 | exodus | 31014 | 3 | 3320 | 732 | 4 | 67% | 166 | kept | no-room |
| 7bb6c7d | rot | 31015 | 3 | 1755 | 384 | 18 | 63% | 59 | kept |  |
| 7bb6c7d | denial | 31016 | 1 | 2400 | 377 | 3 | 65% | 79 | kept | admins-word, no-keeper |
| 3c868f6 | stallers | 31017 | 3 | 3064 | 650 | 8 | 68% | 80 | kept | admins-word, no-keeper |
| 4f0c49c | catalog-away | 31018 | 3 | 2770 | 526 | 7 | 62% | 82 | kept | admins-word, no-keeper |
| 20538f8 | rollback | 31019 | 3 | 2772 | 578 | 14 | 60% | 78 | kept | admins-word, no-keeper |
| 20538f8 | catalog-twice | 31021 | 3 | 2966 | 659 | 6 | 61% | 67 | kept | admins-word, no-keeper |
| 8a4dbfc | mixed | 7705 | 3 | 3850 | 1652 | 47 | 75% | 70 | **P5 P11 P30** | no-keeper |
| f4d3b31 | storm | 31007 | 3 | 4333 | 2741 | 10 | 84% | 70 | kept |  |
| b5258c2 | one-loss `--sabotage` | 31022 | 3 | 1613 | 423 | 1 | 79% | 62 | **P1 P2 P3 P4 P9 P11 P12 P15 P16 P18 P24 P25 P30 P46 P47**, as it must |  |
| b5258c2 | catalog-flood | 31023 | 3 | 4080 | 2536 | 9 | 78% | 71 | kept | admins-word, no-keeper |
| b5258c2 | mixed | 7705 | 3 | 3885 | 1672 | 51 | 77% | 103 | kept | no-keeper |
| 5e9cbf0 | denial | 31025 | 3 | 1914 | 419 | 3 | 71% | 162 | kept | admins-word, no-keeper |

| run | broke | what it was traced to |
|---|---|---|
| `catalog-away` 101 at f0f747d | P3 | A new bug, B94, since fixed as part of B10. The four good slots in reach were split between two copies of the file |
| `mixed` 101 at 045acc2 | P1 | The check, we infer. The slot's host had just been garbled, and its log has that shelf going to the trash 2.6 s after the store, between two looks at its disk. The ledger did not read the trash, so it cannot show that the slot was there. From `storm` 31007 on it does |
| `storm` 31007 at e5c07c9 | P11, P30 | The check, we infer. A seal freed a try that was never acknowledged, on all 12 hosts, and the acknowledged copies stayed whole. On one host that crossed a reading, so the slot seemed damaged, and the second reading, which lacked it, was ignored. From `calm` 31011 on it counts. |
| `mixed` 7705 at 8a4dbfc | P11, P30 | The check. A host with an old disk had slot 11 of three files in two groups, whole in one and as holes in the other. It handed the whole ones over to a host that had them, and the ledger took the holes for damage. The last run of this seed has that mended. It may be what broke this seed at f0f747d too, but that record is lost |
| the same | P5 | `put --remove` stored and listed a file in a flood, and its `--timeout` ended before the removal. It said `stored, but not removed`, with the code `failed`, and left the file. That is true, and no redundancy was lowered, but the judge takes any line with a code for a store that failed. The check was wrong, and is [mended](#after-the-fixes) |

A record cannot be judged again for a fault of the ledger, so those verdicts stand as they were.

## After the fixes
These were run by a model that wrote none of the fixes, on fresh seeds, each on a recent commit. Two to five ran at once on six to nine cores. The old cases, below, shared those cores
with the first six runs, and a full CI used the whole machine during most runs, 41005 and `storm` among them. That excuses nothing. `calm` and `one-loss` were not run again, nor was `--sabotage`.

| commit | scenario | seed | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|---|
| 418c853 | mixed | 42001 | 3 | 4708 | 1929 | 40 | 82% | 274 | kept |  |
| d7d145c | catalog-twice | 42002 | 3 | 2216 | 432 | 6 | 83% | 274 | kept | admins-word, no-keeper |
| 3752317 | catalog-away | 42003 | 3 | 3075 | 518 | 6 | 82% | 270 | **P33** | admins-word, no-keeper |
| 3752317 | mixed | 42004 | 1 | 4006 | 2142 | 47 | 81% | 302 | kept | disk-full, no-keeper |
| 3778bfe | rollback | 42005 | 3 | 3291 | 632 | 17 | 82% | 304 | kept | admins-word, no-keeper |
| 3778bfe | denial | 42007 | 3 | 2722 | 636 | 3 | 81% | 256 | kept | admins-word, no-keeper |
| 3778bfe | exodus | 42006 | 3 | 2957 | 588 | 5 | 82% | 256 | kept |  |
| 3778bfe | rot | 42009 | 3 | 1549 | 325 | 18 | 84% | 256 | kept |  |
| 7465592 | stallers | 42010 | 3 | 3605 | 726 | 9 | 82% | 256 | kept | admins-word, no-keeper |
| 7465592 | storm | 42011 | 3 | 3719 | 2745 | 9 | 83% | 248 | **P6 P33** |  |
| 7465592 | bad-keeper | 42013 | 3 | 3428 | 629 | 19 | 87% | 207 | kept | disk-full |
| 7465592 | keepers | 42014 | 3 | 3549 | 737 | 31 | 80% | 207 | kept | disk-full |
| e17df93 | hosts | 42015 | 3 | 3538 | 764 | 62 | 79% | 160 | kept |  |
| e17df93 | brink | 42017 | 3 | 4276 | 943 | 42 | 73% | 150 | kept |  |
| e17df93 | tight | 42018 | 3 | 3627 | 566 | 29 | 73% | 147 | kept |  |
| c60eb2a | quiet | 42021 | 3 | 1605 | 416 | 16 | 69% | 137 | kept |  |
| c60eb2a | catalog-flood | 42019 | 3 | 3904 | 2494 | 8 | 62% | 137 | kept | admins-word, no-keeper |

And `drill promises --hosts 32 --k 4 --n 12`, which has the liars, at a deadline of 30 s:

| commit | seed | stores | fetches | faults | slowest repair | verdict |
|---|---|---|---|---|---|---|
| 418c853 | 41001 | 1543 | 10803 | 49 | 20s | **trash** |
| 3752317 | 41002 | 1314 | 9280 | 49 | 20.7s | kept |
| 39fcaf3 | 41003 | 1391 | 10405 | 51 | 14s | kept |
| 3778bfe | 41004 | 1381 | 9943 | 50 | 12.8s | kept |
| 7465592 | 41005 | 1121 | 9849 | 51 | 48.5s | **repaired, not-robbed, liars-caught** |
| c60eb2a | 41007 | 1445 | 10505 | 50 | 19.6s | kept |
| c60eb2a | 41006 | 1436 | 10559 | 51 | 20.1s | kept |

| run | broke | what it was traced to |
|---|---|---|
| 41005 | `not-robbed` | The product. A slow, honest host was declared gone, five seconds after its slowness had ended. The search found a new bug that does this, B124, but the logs cannot show that it was the cause here. 32 simulator seeds (43001 on) with six of this run's kinds of fault all passed |
| the same | `repaired`, `liars-caught` | The product, we infer by B36 and B43. A staller's shelves took 43 s and more on the repair clock. The keepers also lost sessions with no fault on them, the staller changed keepers, and each change starts its challenges afresh. `status` warned of that host meanwhile. No file was lost |
| 41001 | `trash` | The drill, we infer: its last sweep missed a file that the host was renaming. Mended, as case 5 of B1 |
| `catalog-away` 42003 | P33 | The check. A recovery made a store's interrupted first try whole, and `stat` showed that copy. The acknowledged copy's hosts kept their slots. Mended; the same record now keeps every promise |
| `storm` 42011 | P6, P33 | The check, we infer. Again a failed try was made whole, and the accused host had the same slot of both tries. It gave up only the failed try's shelf, and no keeper moved its seat in the other. The ledger keeps one group for a host's slot, so this is **not mended** |
| `mixed` 7705, above | P5 | The check. `put` had printed and listed the file, and then said truly that it had not removed it. `busy` would have been false, as nothing was refused. The check now follows such a file as acknowledged, and allows that second line only once the timeout has run out |

The two failed tries show a cost: a try that nobody was told of can be rebuilt into a second whole copy, in `storm` with no catalog lost.

### The cases that first showed the bugs
57 scripts, which are not in this repository, were run once at 418c853. 48 held. One showed its bug: no read without a keeper, and no repair without a quorum (B51). Eight could not run:

| cases | why not | once adapted |
|---|---|---|
| four strangers' (B8, B46 twice, B50) and a replayed ticket (B9) | written for the old messages and packages | held |
| two purges (B12) | they wait for `purge` to offer a slot, and it now refuses before `end-wait` | held: nothing was purged, and the file came back |
| false successes (B24) | it expects `put` to print no line of failure | held |

One of the 48 holds for too weak a reason. 4 KiB of damage was found in time in the slots of a file of 8 MiB, we infer by routine read probes. With 96 MiB it was not, and `stat` said `whole`: B18.

### Each promise
Numbers are the cases judged in the runs of this section: `check` by the black-box check, and a name by that rule of the drill. *tests* are the ones that [the list](../check/CHECKED-BY.md) cites,
which passed in `make test` at 3778bfe, and were not audited. *sim* is seeds 1 to 499 at 5e9cbf0, where two failed by faults of the judge, and a stricter judge then found B116, since fixed.
*Held* means only that these checks found nothing. A promise with an open bug beside it is broken, as that bug's test shows.

| | checked by | found | open bugs that break it |
|---|---|---|---|
| P1 | check 44,072; placed 15,292 | held | |
| P2 | check 55,133; true-bytes 72,273 | held | |
| P3 | check 48,212; readable 64,186 | held but for no-keeper | B51, B76 |
| P4 | check 31,654; repaired 129,880 | **broken** in 41005 | B12, B16, B18, B31, B36, B43, B49, B51, B52, B53, B89, B90, B110, B130 |
| P5 | check 44,955; overload 8,638 | held | |
| P6 | check 34,285; no full links | a false alarm in 42011 | |
| P7 | check 162; not the rate | held | |
| P8 | check 6,199; not-robbed 1,635 | **broken** in 41005 | B124 |
| P9 | check 85,777 | held but for disk-full | B43 |
| P10 | check 42,669; answers only | held | B21, B55 |
| P11 | check 33,114; kept 44,296; settled 15,308 | held | B18, B44, B54 |
| P12 | check 17,222; to 20 MiB, for minutes | held | B39, after years |
| P13 | check 360,034 | held | B51, B110 |
| P14 | check 22,036 | held | |
| P15 | check 44,162 | held | |
| P16 | check 109,607; remembered 71,282 | held | B21, B55 |
| P17 | check 86; settled 15,308 | held but for admins-word | B55 |
| P18 | check 18,545 | held | |
| P19 | check 28,813 | held | |
| P20 | tests | held | |
| P21 | check 60,602 | held | |
| P22 | check 6,846; tests | held | |
| P23 | tests; on Windows nothing | held | |
| P24 | check 40,910 | held | B52 |
| P25 | check 388,227 | held | B18, B51, B52 |
| P26 | one-copy 13 | held | B42 |
| P27 | check 1; not-blocked 21 | held | |
| P28 | check 3,204; progress 14 | held | B89 |
| P29 | check 206; no-quorum 1,868 | held | |
| P30 | check 256,262; kept 44,296 | held | |
| P31 | trash 44,296; tests | a false alarm in 41001 | |
| P32 | check's kills; tests for power cuts | held | |
| P33 | check 301,742; not-robbed 1,635 | **broken** in 41005; false alarms in 42003 and 42011 | B124 |
| P34 | check 3,702; not-banned 224 | held | |
| P35 | check 22,355 | held | B49 |
| P36 | check, by P4 and P16; tests | held | B12, B49, B55 |
| P37 | check, by P4 | held | |
| P38 | check, by P3 and P4 | held | |
| P39 | nothing | | |
| P40 | tests | held | |
| P41 | sim | held | |
| P42 | sim; tests | held | |
| P43 | tests | held | |
| P44 | space-back 6 | held | |
| P45 | tests | held | |
| P46 | check 107; counted 23 | held | B18, B52, B90 |
| P47 | warned 100 | held | B18, B52, B90 |
| P48 | check 39,916; settled 15,308 | held | B55 |
| P49 | check 43 | held | |
| P50 | check, by P4 and P9; tests | held | B43, B110 |
| P51 | tests; most alerts nothing | held | |
| P52 | check 593; bounded 257 | held | |
| P53 | tests | held | |
| P54 | tests; on full links nothing | held | |
| P55 | liars-caught 13,748 | **broken** in 41005 | B18, B36, B52 |
| P56 | liars-caught 13,748 | held for liars to readers | B32, B36 |
| P57 | tests | held | |
| P58 | sim; tests | held | B31 |
| P59 | tests | held | B49 |
| P60 | tests | held | |
| P61 | tests | held | |
| P62 | denied 270 | held | |
| P63 | not-blocked 21; tests | held | B25 |
| P64 | tests | held | |
| P65 | tests | held | |
| P66 | tests | held | |
| P67 | tests, with the fuzzers' seeds only | held | |
| P68 | tests | held | |
| P69 | denied 270; tests | held | |
| P70 | sim; tests | held | |
| P71 | tests | held | B48 |
| P72 | tests | held | B21, B48, B89 |
| P73 | tests | held | |
| P74 | nothing | | |
| P75 | tests; two versions nothing | held | B21 |
| P76 | check, by P9 and P10; tests | held | |
| P77 | tests | **broken** on purpose: the fixes of B6 and B18 changed vectors | |
| P78 | tests; systemd and the container nothing | held | |
| P79 | 8 seeds, each run twice | held | |
| P80 | nothing measured the figures again; B18 and B35 changed some | | |

## The simulator's last seeds
Each range was run once, by a developer who wrote the fixes of B274 to B278 and none of the code that they mend. Seeds over 500 draw the harsher faults.

| commit | seeds | run | failed |
|---|---|---|---|
| 1f399a5 | some of 71405 to 72000, to find three failures whose records were lost | 357 | 11 |
| 02b4906 with B274's fix | 72001 to 72059 | 59 | 0 |
| f2a4529 with the fixes of B274 and B275 | 501 to 600, and 72101 to 72278 | 278 | 72112, 72241 |
| 9ed16f3 with B276's fix | 73001 to 73234 | 234 | 73006, 73047 |
| 022ddcf with B277's fix | 501 to 587, and 74001 to 74035 | 122 | 0 |
| 1f6eb44 with B278's fix | from 1 on, with `--faults host-slow,shortage,host-kill,churn,liar-stall,keeper-kill,region` | 68 | 0 |

An earlier run of 71001 on, at 1f399a5, found B270 to B273. Its machine was shut down, so its count is not known. No run that is counted here broke `true-bytes`, `readable` or `remembered`.

| seed | broke | what it was traced to |
|---|---|---|
| 71676, 71685, 71695 | `kept` | The product: B274, fixed. No file was lost |
| 61411, with six kinds of fault | `warned` | The product: B275, fixed |
| 72112 | `repaired`, `liars-caught` | The product: B276, fixed |
| 73006 | `repaired` | The product: B277, fixed |
| 73047 | `repaired` | The product, we infer: what is **open** of B278 |
| 71488, 71595, 71602, 71639 | `counted`, `warned` | The product. The first is B272. The others look like B270 and B272, and were not traced further. They pass after those fixes, which also redraw them |
| 71588, 71615 | `progress` | The judge, which asked for stores that the swarm could not take. Mended; the same records now keep every promise |
| 71741 | `repaired` | The judge. A slot's last copy was a stray beside another slot, and no host was free. Without that stray the run would have passed. Mended |
| 71412 | `not-robbed` | The product, though it was first put down to the judge: B530, fixed. The slow holder had every slot, and was not asked |
| 72241 | `counted`, `warned` | The judge. A slot was rebuilt, proved and seated on the only free host, in the first return of a host that then proved to be mostly down. The judge took the two losses for one. Mended; the same record now keeps every promise |

Of CI's seeds 1 to 499 at fb1384e, one failed: 214 broke `counted`. That is the product, B279, and open.

### Seeds from 90001, at 3a3fd73
The aim was 3,000 fresh seeds. The sweep ran for an hour at the lowest priority, on a machine with a load of 100 to 230, and **677 ended**: 90001 to 90687, but for ten that were still running
(90615, 90673, 90677 to 90681, 90683, 90684 and 90686). 672 passed, three broke a promise, and two ran out of real time. None broke `true-bytes`, `readable`, `remembered`, `kept` or `repaired`.
The sweep was not repeated after the fixes, which redraw the seeds.

| seed | broke | what it was traced to |
|---|---|---|
| 90587 | `progress`, `settled`, `warned` | The product: B531, fixed. With the fix added to 3a3fd73 it passes |
| 90202 | `progress` | The judge, as in 62121: the swarm had n fit hosts only with a slow one. The same record now keeps every promise |
| 90656 | `warned` | The judge, as in 72241. The same record now keeps every promise |
| 90136 | no end in 20 minutes | A heavy seed on starved cores. Run again at the usual priority it passes, in 467 s of processor time. Hostile hosts spoiled its stores, and the drill made two of them again and again, which left 300 copies of each: what is **open** of B42 |
| 90500 | no end in 20 minutes | The seed that runs for eight days, on starved cores. **It has no verdict:** a second run was stopped before its end too |

### Seeds from 101001, at 6c635dc
2,499 fresh seeds were run: 2,479 passed, and 20 failed. None broke `true-bytes` or `remembered`. The sweep was not repeated after the fixes, which redraw the seeds.

| seed | broke | what it was traced to |
|---|---|---|
| 102817 | `kept` | The product: B740, fixed. A file was on one host fewer for under a second, and no slot was lost. With the fix added to 6c635dc it passes |
| 101321 | `readable` | The product: B741, fixed. With the fix added to 6c635dc it passes |
| 103297 | `no-quorum` | The product: B742, fixed. With the fix added to 6c635dc it passes |
| 101258 | `counted`, `warned` | The product: B743, fixed. With the fix added to 6c635dc it passes |
| 101970, 102495 | `not-robbed` | The product: B744, **open** |
| 101457, 102487 | a panic | The simulator. A liar's proxy divided by zero on a thief's ticket, which a real host refuses. With that mended, both pass |
| 101461 | the same panic | With that mended it runs to its end, and breaks `repaired` and `liars-caught`: the slowest slot took 35½ minutes. Of 15 hosts, six were mostly down, six lied and sat on their moves, and one was slow. It is like B278, and was **not traced** further |
| 103354 | `repaired`, `liars-caught` | The product: B751, fixed. With the fix added to 6c635dc it passes |
| 101598 | `warned` | The product: B750, fixed. With the fix added to 6c635dc it passes |
| 101761 | `repaired`, `liars-caught` | The product: B752, **open** |
| 101279 | `warned` | The product: B753, **open** |
| 103324 | `progress` | The product: B754, **open** |
| 103340, 101464 | `progress` | The product: what is **open** of B262 |
| 101437 | `repaired` | The judge, we think. A slot was repaired, its new holder failed, and the old, mostly-down host rebuilt it. The judge dates that second loss from the first. It was left as it is |
| 101816 | `repaired` | The judge, we think. A file's kth slot was on a hostile host that never reported its rebuild, so no keeper could name it as a source. The judge counts that slot, and was left as it is |
| 102462 | `repaired` | The product: what is **open** of B278. The only free honest host was very slow, and the keepers kept restarting |
| 102774 | the limit of 20 minutes of real time | It is slow, and no hang. Run again it passed, in 15½ minutes. Spoiled stores had left about 400 groups (B42) |

## The last series
These were run by a model that had written none of the code, three at once on six cores that also ran tests, each on a recent commit. Scenarios with the faults behind known bugs came first.
The judge no longer has the excuse `disk-full`, and holds a read with `--timeout` to a keeper that has been back for half a grace (B176). With every `get --list` in the records of 62000 and 62004 marked as failed, that rule fired 3 and 23 times.

An earlier series, from seed 61000, lost its records when its machine was shut down. In it, `laggards` 61023 had broken P8 and P33.

| commit | scenario | seed | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|---|
| 189b823 | laggards | 61023 | 3 | 2826 | 593 | 11 | 74% | 178 | **P8 P33** |  |
| 189b823 | rebuild-hit | 62004 | 1 | 3145 | 529 | 11 | 74% | 178 | kept | admins-word, no-keeper, no-quorum |
| 189b823 | mixed | 62000 | 1 | 3907 | 2327 | 39 | 74% | 178 | kept | admins-word, no-keeper |
| 189b823 | replace-member | 62003 | 3 | 2582 | 461 | 7 | 83% | 182 | kept |  |
| 189b823 | catalog-away | 62002 | 3 | 3529 | 674 | 6 | 83% | 183 | kept | admins-word |
| 189b823 | restore | 62001 | 3 | 4679 | 2439 | 20 | 82% | 186 | kept | no-keeper |
| 189b823 | leave | 62005 | 3 | 2441 | 494 | 10 | 82% | 195 | kept |  |
| 189b823 | tight | 62006 | 3 | 2828 | 603 | 27 | 85% | 194 | kept |  |
| 189b823 | bad-keeper | 62007 | 3 | 3865 | 852 | 18 | 86% | 193 | kept |  |
| 02b4906 with B320's fix | laggards | 61023 | 3 | 2792 | 597 | 11 | 90% | 201 | kept |  |
| 02b4906 with B320's fix | one-loss `--sabotage` | 62010 | 3 | 1544 | 378 | 1 | 95% | 205 | **P1 P2 P3 P4 P9 P11 P12 P15 P16 P18 P24 P25 P30 P46 P47**, as it must |  |
| 02b4906 with B320's fix | stallers | 62009 | 3 | 3785 | 781 | 7 | 92% | 205 | kept |  |
| 02b4906 with B320's fix | catalog-twice | 62011 | 3 | 2452 | 516 | 6 | 92% | 180 | kept | admins-word, no-keeper |
| 02b4906 with B320's fix | exodus | 62013 | 3 | 2899 | 684 | 4 | 91% | 175 | kept | no-quorum, no-room |
| 02b4906 with B320's fix | rollback | 62014 | 3 | 3655 | 846 | 15 | 92% | 203 | kept | admins-word, no-keeper |
| 02b4906 with B320's fix | keepers | 62015 | 3 | 3955 | 666 | 28 | 94% | 203 | kept |  |
| 6f3d31e | brink | 62017 | 3 | 3231 | 665 | 50 | 98% | 203 | kept |  |
| 6f3d31e | storm | 62018 | 3 | 3680 | 2574 | 10 | 99% | 180 | kept |  |
| 6f3d31e | denial | 62020 | 1 | 2941 | 610 | 3 | 79% | 136 | **P13** | admins-word |
| 6f3d31e | rot | 62021 | 3 | 1119 | 239 | 18 | 66% | 95 | kept |  |
| 6f3d31e | revival | 62019 | 3 | 2959 | 683 | 4 | 84% | 136 | kept | destroyed |
| 9ed16f3 | race | 62022 | 3 | 2135 | 503 | 7 | 81% | 134 | kept |  |
| 9ed16f3 | slow-links | 62023 | 3 | 2419 | 573 | 3 | 84% | 134 | kept |  |
| 9ed16f3 | mixed | 62025 | 3 | 4460 | 2047 | 53 | 89% | 134 | kept |  |
| 9ed16f3 | hosts | 62027 | 3 | 2963 | 540 | 61 | 91% | 107 | kept |  |
| 9ed16f3 | catalog-flood | 62026 | 3 | 3800 | 2238 | 10 | 90% | 107 | kept | admins-word, no-keeper |
| 9ed16f3 | denial | 62020 | 1 | 2938 | 602 | 3 | 92% | 109 | kept | admins-word, no-keeper |
| bef6ae9 with B321's fix | denial | 62020 | 1 | 2999 | 612 | 3 | 88% | 109 | kept | admins-word |
| bef6ae9 with B321's fix | laggards | 62031 | 3 | 3381 | 802 | 10 | 88% | 109 | kept |  |
| bef6ae9 with B321's fix | quiet | 62030 | 3 | 1529 | 270 | 16 | 78% | 109 | kept |  |

| run | broke | what it was traced to |
|---|---|---|
| `laggards` 61023 at 189b823 | P8, P33 | The product. The fix of B242 was not enough: two hosts were cut off from their new keepers within a deadline of being passed to them. That is B320, now partly fixed. In the run with the fix, hosts were passed on again after 26 to 51 s, and kept their seats |
| `denial` 62020 at 6f3d31e | P13 | The product, we infer by B321, now fixed. One `stat`, just as a shelf moved, gave the time of the store as its last proof. The proofs themselves were in time. The seed also passed once without the fix, so its pass with the fix shows little |

The excuses `no-keeper` and `no-quorum` are B51, and `admins-word` is B55. `no-room` came in `exodus`, which takes most hosts away, and `destroyed` in `revival`, which destroys a file. Their uses were not traced one by one.

To try the fix of B320, the simulator ran seeds 62100 to 62123 at 6f3d31e with `--faults keeper-one-way,keeper-blind,host-slow,liar`. 62119 was stopped before its end. 62121 broke `progress`, with 14 stores where 20 are needed:
its keepers were cut off, and then it had fewer than n hosts to store on. No host changed keepers in it. That was the judge's floor, which counted on a host that took over 90 s for each answer. It is mended, and the same record now keeps every promise.

A second model checked the changes to the judge for 62121 and 72241. The record of 62121 still breaks `progress` if its slow host is not slow, if the other hosts are enough, or if three earlier stores are refused.
That of 72241 still breaks `counted` and `warned` if `status` hides the second loss, or if the slot is not rebuilt. The judge no longer asks for a store that needs a host which takes 90 s or more to answer; a call has 30 s.

### `drill promises`, and the last two scenarios
These came later, and are not in the counts below. The drill had four cores, on a machine with a load of 80 to 150, and shared them with a test during 63000 to 63002. Its grace is 5 s, so timers that are 1 to 3 s late matter.
**Three of its four seeds broke promises. We suspect the starved cores.** At 703096a, on nine or ten idle cores each, those three seeds kept every promise, with timers under 0.2 s late and the
slowest repair at 12.7 s. So did 63002 and 63003 with 32 hosts and 4 of 12. That fits the suspicion, and does not prove it: the code had changed too.

| commit | run | seed | timers late by | verdict | what was seen |
|---|---|---|---|---|---|
| fb1384e | `calm` | 63000 | 0.1 s | kept | |
| fb1384e | `thin-reader` | 63001 | 0.1 s | **P3** | The product: B431, open. It also used `no-room` |
| with B695's fix | `thin-reader` | 63001 | 0.0 s | kept | All 20 files in 113 s |
| 57cb369 with B430's fix | drill | 63000 | 1.5 s | **`repaired`, `liars-caught`, `progress`** | A staller's shelf moved after 30.09 s of 30. The only keeper had twice had an old disk, and its calls to its own etcd timed out during the move. 914 stores of 1,000 |
| the same | drill | 63001 | 1.3 s | kept | |
| the same | drill | 63002 | 3.1 s | **`readable`, `not-robbed`** | After a lost catalog, four seats of a slow host were rebuilt elsewhere; the three that we traced were taken for vacant. One read ran out of its 15 s. Keepers lost their sessions with no fault in force on them |
| the same | drill | 63003 | 2.1 s | **`readable`, `repaired`, `not-robbed`, `liars-caught`** | A slow host lost 18 seats, a staller's shelves moved after up to 36.6 s, and one read ran out of its 15 s. Not traced |
| fb1384e | two hosts that stall, and are frozen in snatches | 63002 | 0.3 s | kept | A scenario made for B430, and not kept. It did not show that bug |
| 57cb369 with B430's fix | B241's links that keep failing | 63003 | 0.1 s | kept | A scenario made to try that fix, and not kept |

### Each promise, in the last series
Numbers are the cases that the black-box check judged, without the sabotaged run. *Held* means only that it found nothing. *Nothing* means that no run of this series checked the promise:
[the list](../check/CHECKED-BY.md) names the tests that bear on it. The [known issues](../README.md#known-issues) break some promises in ways that these scenarios cannot bring about.

| | checked by | found |
|---|---|---|
| P1 | check 67,558 | held |
| P2 | check 86,571 | held |
| P3 | check 76,109; no liars | held but for `no-keeper` (177) |
| P4 | check 42,850 | held but for `no-quorum` (108), `no-room` (153) |
| P5 | check 67,659 | held |
| P6 | check 32,141 | held |
| P7 | check 276; not the rate | held |
| P8 | check 7,528 | **broken** in 61023 (B320) |
| P9 | check 139,391 | held |
| P10 | check 55,519; answers only | held |
| P11 | check 59,295 | held but for `destroyed` (1) |
| P12 | check 26,019; to 20 MiB, for minutes | held |
| P13 | check 565,739 | **broken** once in 62020, by a wrong date in `stat` (B321) |
| P14 | check 33,779 | held |
| P15 | check 71,567 | held |
| P16 | check 172,938 | held |
| P17 | check 143 | held but for `admins-word` (27) |
| P18 | check 30,369 | held |
| P19 | check 44,374 | held |
| P21 | check 95,654 | held |
| P22 | check 9,526; not the sync | held |
| P24 | check 62,330 | held |
| P25 | check 617,768 | held |
| P27 | check 1 | held |
| P28 | check 4,623 | held |
| P29 | check 665 | held |
| P30 | check 404,245 | held |
| P32 | check's kills, by P11 and P30; no power cut | held |
| P33 | check 484,651 | **broken** in 61023 (B320) |
| P34 | check 5,872 | held |
| P35 | check 59,153 | held |
| P36 | check, by P4 and P16 | held |
| P37 | check, by P4 | held |
| P38 | check, by P3 and P4 | held |
| P42 | check 306 | held |
| P43 | check 132 | held |
| P46 | check 276 | held |
| P47 | check 158 | held |
| P48 | check 61,050 | held but for `destroyed` (1) |
| P49 | check 35 | held |
| P50 | check, by P4 and P9 | held |
| P52 | check 967 | held |
| P53 | check 1; `--space` only | held |
| P55 | check, by P4: hosts that delete, damage or stall | held |
| P75 | `replace-member`, by P9, P16 and P28; one version only | held |
| P76 | check, by P9 and P10; no damaged disk | held |
| P78 | check 4; `keeper add`, `keeper announce` and `end-wait` only | held |
| P20, P23, P26, P31, P39, P40, P41, P44, P45, P51, P54, P56, P57, P58, P59, P60, P61, P62, P63, P64, P65, P66, P67, P68, P69, P70, P71, P72, P73, P74, P77, P79, P80 | nothing | |

## At 6b40c3d, after the last fix
Another model that had written none of the code ran these, four at once on eight cores, each seed once. Thirteen of the fourteen runs kept every promise that the check judges, but for the excuses shown.
They cover 12 of the 27 scenarios, and none was sabotaged.

| scenario | seed | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|
| catalog-away | 64000 | 1 | 3635 | 828 | 6 | 64% | 52 | kept | admins-word (3), no-keeper (8) |
| restore | 64001 | 3 | 4451 | 2252 | 19 | 64% | 52 | kept | no-keeper (4) |
| leave | 64002 | 3 | 1780 | 394 | 10 | 62% | 48 | kept |  |
| laggards | 64003 | 3 | 2911 | 490 | 10 | 63% | 52 | kept |  |
| tight | 64004 | 1 | 3772 | 992 | 30 | 66% | 52 | **P11 P30** |  |
| catalog-twice | 64005 | 3 | 2349 | 364 | 6 | 67% | 38 | kept | admins-word (3), no-keeper (2) |
| rollback | 64006 | 3 | 3333 | 685 | 17 | 71% | 65 | kept | admins-word (3), no-keeper (5) |
| mixed | 64007 | 3 | 4450 | 2237 | 50 | 72% | 65 | kept | admins-word (3), no-keeper (15) |
| denial | 64008 | 1 | 2296 | 556 | 3 | 75% | 65 | kept | admins-word (3), no-keeper (2) |
| catalog-flood | 64009 | 3 | 3433 | 2257 | 8 | 73% | 65 | kept | admins-word (3), no-keeper (17) |
| replace-member | 64010 | 3 | 2552 | 423 | 7 | 67% | 60 | kept |  |
| laggards | 64011 | 3 | 3063 | 595 | 9 | 62% | 50 | kept |  |
| mixed | 64012 | 1 | 2915 | 1533 | 49 | 55% | 37 | kept | admins-word (3), no-keeper (35) |
| rebuild-hit | 64013 | 3 | 3250 | 576 | 12 | 54% | 28 | kept | admins-word (3), no-keeper (22) |

`no-keeper` is B51 and `admins-word` is B55, both open. Their uses were not traced one by one.

**`tight` 64004 was traced to the judge, which has since been mended.** It said that slot 0 of two acknowledged files left host h2 at about 100 s, when no other host had it.
Those slots were left by a `put` that was killed at 88 s, and the ledger saw only three slots of that try. The store that was acknowledged, at 93.6 s, went to another group, in which h2 had slot 5, and kept it.
The judge lets the remains of such a try go, but it remembers only the last group in which a host had a slot, and a third store gave h2 slot 0 again at 109 s, in a group that did reach all n hosts.
Both files were read back whole at the end, with 12 slots proved.

A copy of the judge that takes the group at the time of each removal (`copy.group` in `check_disks`) passes all fourteen records. It still fails that of 64004 if the two slots are marked as the acknowledged group's.
The same mistake could also hide a real removal; the copy found none in these records. A second model planted one in the record of 64002: the old judge passed it, and the new one fails it.
The change is now in `judge.py`. The table has the verdicts as they were given.

The simulator passed seeds 1 to 600 at 6b40c3d. Seeds 501 to 600 are not in CI, as 559 alone takes seven minutes or more.

## At 3a3fd73, all 27 scenarios
A model that had written none of the code ran each seed once, three at once on eight cores that also ran the scripts below.

| scenario | seed | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|
| calm | 81000 | 1 | 1881 | 394 | 0 | 79% | 78 | kept |  |
| one-loss | 81001 | 3 | 1716 | 332 | 1 | 78% | 78 | kept |  |
| mixed | 81002 | 3 | 4207 | 1735 | 43 | 76% | 87 | kept | no-keeper |
| hosts | 81003 | 3 | 3775 | 749 | 57 | 72% | 121 | **P11 P30** |  |
| keepers | 81004 | 3 | 3910 | 833 | 30 | 72% | 121 | kept | no-quorum |
| bad-keeper | 81005 | 3 | 4090 | 907 | 18 | 77% | 142 | kept |  |
| storm | 81006 | 3 | 3609 | 2635 | 9 | 80% | 142 | kept |  |
| exodus | 81007 | 3 | 3085 | 581 | 5 | 79% | 142 | kept |  |
| catalog-away | 81008 | 1 | 3064 | 430 | 6 | 80% | 216 | kept | admins-word, no-quorum |
| catalog-flood | 81009 | 3 | 3481 | 2281 | 9 | 84% | 216 | kept | admins-word, no-keeper |
| catalog-twice | 81010 | 3 | 2598 | 492 | 6 | 83% | 216 | kept | admins-word, no-keeper |
| denial | 81011 | 3 | 2278 | 404 | 3 | 94% | 229 | kept | admins-word, no-keeper |
| stallers | 81012 | 1 | 3002 | 689 | 6 | 95% | 239 | kept |  |
| rollback | 81013 | 3 | 3593 | 864 | 18 | 95% | 242 | kept | admins-word, no-keeper |
| tight | 81014 | 3 | 3238 | 846 | 30 | 92% | 242 | kept |  |
| brink | 81015 | 3 | 4290 | 1036 | 48 | 93% | 242 | kept |  |
| rot | 81016 | 1 | 2077 | 500 | 18 | 92% | 200 | kept |  |
| quiet | 81017 | 3 | 1566 | 268 | 16 | 96% | 214 | kept |  |
| replace-member | 81018 | 3 | 2549 | 573 | 7 | 96% | 214 | kept | no-keeper |
| restore | 81019 | 3 | 3937 | 1537 | 20 | 95% | 255 | kept | no-keeper |
| leave | 81020 | 3 | 1718 | 357 | 10 | 97% | 255 | kept |  |
| rebuild-hit | 81021 | 3 | 2694 | 548 | 8 | 95% | 255 | kept |  |
| slow-links | 81022 | 3 | 3238 | 624 | 3 | 81% | 159 | kept |  |
| laggards | 81023 | 3 | 3108 | 578 | 11 | 78% | 131 | **P8 P33** |  |
| thin-reader | 81024 | 1 | 1127 | 257 | 2 | 83% | 159 | kept | no-room |
| revival | 81025 | 3 | 2745 | 548 | 4 | 73% | 181 | kept | destroyed |
| race | 81026 | 3 | 2439 | 483 | 8 | 89% | 181 | kept |  |
| one-loss `--wrong-clocks` | 81030 | 3 | 1508 | 310 | 1 | 96% | 205 | kept |  |
| one-loss `--sabotage` | 81031 | 3 | 1330 | 333 | 1 | 96% | 255 | **P1 P2 P3 P4 P9 P11 P12 P15 P16 P18 P24 P25 P46 P47**, as it must |  |

- **`laggards` 81023 is B320.** A slow host was passed to a keeper that was cut off from it 24 s later, and lost one seat.
- **`hosts` 81003 was traced to the judge.** One store had two tries that reached all n hosts, and the second was acknowledged. Hosts freed the first try's slots at the seal, just after a fault had
  erased the second's slot of one index. The judge took both tries for acknowledged. The file was repaired, and read back with 12 slots proved. The judge was mended afterwards ([B621](bugs/b621-the-check-judged-the-wrong-try.md)).
- The excuses' uses were not traced one by one. `no-keeper` and `no-quorum` are B51, and `admins-word` is B55.

Other runs, all on real processes:

| run | seeds | verdict |
|---|---|---|
| `drill promises --short`, with the faults `liar,client,intruder`; `thief-orders,thief-lies`; `operator`; `league`; `keeper-copy` | 81100 to 81104 | kept |
| a script of random faults (new addresses, read-only, erased or cut disks, leaving, lost catalogs) at 1 of 2, 2 of 4 and 3 of 4, with 1, 2 and 4 keepers | 1 to 3 | nothing broken; 1 and 2 ended early by the script's own error |
| the same at a deadline of 5 s, for 17 and 10 minutes, so that days pass | 11, 12 | 12 kept. 11 ended when one `host leave --timeout 40s` had run for 200 s; not traced |
| every host's shelves hidden, unmounted, headless or rotten in different places; 3,900 files in an open group and a lost catalog; a changed code; IPv6; a `--period` of 60 deadlines | | kept. A keeper that listens on one IPv4 address could not join keepers on IPv6 |
| the reproductions of the first bugs, all 57 | | 47 held, 2 showed their bug, and 8 failed in their setup, which shows nothing. One of the 2 is B51. The other is B28: `put --timeout 20s` stored 7 of 10 small files behind refused ones, and all 10 in two more runs |

The scripts broke these promises. Each showed at least twice, but where marked, and not when its trigger was left out:

| promise | what happened |
|---|---|
| P4 | One keeper of three cannot reach the only free host, which the others reach: its groups are never repaired. `host leave` does not end either (one run) |
| P4, P50 | Two keepers of three cannot reach each other, and the only free host is one's: the other never repairs its groups (4 runs of 5) |
| P33 | One keeper cannot reach one honest host: it cannot send that host packing lists, and moved 4 of its 18 new seats |
| P28 | The same link, with exactly n hosts: up to 3 of 12 stores were `busy`, with no warning |
| P45 | Repair put 5 of a file's 6 slots on one machine, with no warning. In another swarm the warning ended when machines joined, with all 6 still on one |
| P54 | Stores that come at once all pass admission: the forecast for a storm rose to 4.1 deadlines |
| P26 | A whole file is sent and kept again if one of its holders is leaving |

Numbers are the cases that the black-box check judged, without the sabotaged run. *Held* means only that nothing was found. The known issues break some promises in ways that no run here brought about.

| | checked by | found |
|---|---|---|
| P1, P2, P5, P6 | check 57,100; 78,007; 54,662; 32,087; drill | held |
| P3 | check 67,505; drill | held but for `no-keeper` (62) |
| P4 | check 34,441; drill; scripts | **broken** by the scripts; `no-quorum` (367), `no-room` (928) |
| P7 | check 259; not the rate | held |
| P8, P33 | check 5,049; 386,746; scripts | **broken** in 81023, and P33 by a script |
| P9, P10, P12, P13 | check 125,076; 41,925; 21,790 (to 20 MiB); 451,499 | held |
| P11, P30 | check 38,453; 316,273; drill | held but for `destroyed` (1), and the false alarm in 81003 |
| P14, P16, P18, P19, P21, P22, P24, P25, P27, P29, P34, P35, P42, P43, P46, P47, P49, P52 | check; P27 once only | held |
| P15 | check 63,101; B28's reproduction | held, but for that one run of three |
| P17, P48 | check 127; 48,107 | held but for `admins-word` (15), `destroyed` (1) |
| P20, P23, P31, P40, P44, P51, P62, P69, P76 | a script, a few cases each; not the trash's week or the alerts. Drill too for P31, P44, P62, P69 | held |
| P26, P28, P45, P54 | scripts; check 4,767 for P28 | **broken** |
| P32, P36, P37, P38 | check, by P3, P4, P11 and P16; no power cut | held |
| P39 | a script | the group at k slots began first. But only one of its four slots was rebuilt within the grace, and it was among the last to be whole |
| P41, P55 to P58, P63 to P66, P70, P71 | drill, one seed each | held |
| P50 | check, by P4 and P9; a script | **broken** by the script |
| P53 | check 1; a script for `--up` | held |
| P59 to P61 | drill's `league`, only by its rules on seats and bans | held |
| P67, P72 | a script: noise on every port; a revocation that outlasts the catalog | held, in that part |
| P74 | check 81030, on the build with wrong clocks | held |
| P75 | `replace-member`; a script took keepers from 6f841ff to this version and back | held |
| P77 | the tests of `slot` and `erasure` | held |
| P78 | check 4; the admin's commands in the scripts | held |
| P68, P73, P79, P80 | nothing. One replay for P79 was stopped after 150 s | |

## From 28ba705 to 1a37094, 14 scenarios
A checker who had written none of the code ran each seed once, three at once on nine shared cores, with the newest build at the time. The last row repeats the one failure on the previous release.

| scenario | seed | commit | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|---|
| leave | 82003 | 28ba705 | 3 | 2386 | 484 | 10 | 88% | 142 | kept |  |
| bad-keeper | 82001 | 28ba705 | 3 | 4049 | 740 | 18 | 91% | 184 | kept |  |
| restore | 82002 | 28ba705 | 3 | 5132 | 2299 | 20 | 91% | 191 | kept | no-keeper |
| catalog-away | 82000 | 28ba705 | 1 | 3423 | 608 | 7 | 95% | 191 | kept | admins-word, no-keeper |
| keepers | 82005 | 28ba705 | 3 | 4095 | 671 | 32 | 95% | 191 | kept |  |
| race | 82006 | 28ba705 | 3 | 2372 | 521 | 7 | 95% | 182 | kept |  |
| rollback | 82007 | 28ba705 | 3 | 3544 | 772 | 17 | 94% | 442 | kept | admins-word, no-keeper |
| catalog-twice | 82009 | 28a9143 | 3 | 2777 | 359 | 6 | 94% | 442 | **P28** | admins-word, no-keeper |
| mixed | 82010 | 28a9143 | 3 | 5095 | 2096 | 48 | 94% | 442 | kept |  |
| laggards | 82011 | 28a9143 | 3 | 2912 | 531 | 9 | 95% | 281 | kept |  |
| denial | 82013 | 256436f | 3 | 2578 | 614 | 3 | 96% | 201 | kept | admins-word, no-keeper |
| replace-member | 82014 | 1a37094 | 3 | 2075 | 440 | 7 | 97% | 165 | kept |  |
| revival | 82015 | 1a37094 | 3 | 2524 | 415 | 4 | 75% | 166 | kept | destroyed |
| catalog-flood | 82017 | 1a37094 | 3 | 3829 | 1740 | 8 | 82% | 166 | kept | admins-word, no-keeper |
| catalog-twice | 82009 | 3a3fd73 | 3 | 2743 | 366 | 6 | 97% | 188 | **P28** | admins-word, no-keeper |

- **`catalog-twice` 82009 is a cost of [B21](bugs/b21-second-catalog.md).** Hosts with 39 of 60 seats were paused while the catalog was lost twice. With a quorum and 16 hosts running, 82 stores were refused as `unavailable`,
  since other keepers might have been running with the rest. Stores were taken 4 s after those hosts woke, and nothing was lost. The judge has no excuse for this, and was given none.
  `TestALostCatalogTakesStoresWhileHostsWithMostSeatsAreAway` shows the same wait, and is expected to fail.
- The judge's rule for two tries was tightened meanwhile ([B621](bugs/b621-the-check-judged-the-wrong-try.md)). All but `revival` and the last row were judged again, with the same verdicts.
- The uses of `no-keeper` in 82002 all came within seven seconds of a restore of every keeper (B51). The other excuses' uses were not traced one by one.

## CI and its seeds, during the fixes after 3a3fd73
- Simulator seeds 1 to 499 at 734b3d4: 495 passed, one was stopped, and 55, 455 and 466 broke `not-robbed`. Seed 55 was traced to the judge (B620). The other two were not traced; all three passed after B620's change, at b3d2d2c.
- Seeds 130 to 330 and 496 to 500 passed at 82714aa.
- `.ci/run` at d35f2e4 failed in `make test`, with a load average of up to 350. `TestImportsPointDown` did not know the new package `keeper/relay`, and now does.
  Four other tests of `e2e` failed as their keepers lost their sessions (B4). The package passed at 1a37094, on less busy cores.
- `.ci/run` at e3f346b passed `make test`, and then could not compile, since Go's build cache was being cleared at the time.
- `.ci/run` at 84be320, on an idle machine, failed in `make race`, in `TestARestartLiftsTheAlarmThatEtcdRaisesAtItsQuota` alone (B4). The keeper's tests took 24 of the 30 minutes that a package is allowed.

## At 6c635dc, all 27 scenarios
A checker who had written none of the code ran each seed once, four at once on eight cores, beside the reproductions of the first bugs.

| scenario | seed | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|
| calm | 101000 | 1 | 1669 | 319 | 0 | 87% | 108 | kept |  |
| one-loss | 101001 | 3 | 1226 | 250 | 1 | 87% | 105 | kept |  |
| mixed | 101002 | 3 | 3353 | 1436 | 42 | 90% | 212 | kept |  |
| hosts | 101003 | 3 | 3669 | 856 | 56 | 90% | 213 | kept |  |
| keepers | 101004 | 3 | 2907 | 576 | 25 | 94% | 213 | kept |  |
| bad-keeper | 101005 | 3 | 3209 | 626 | 18 | 94% | 236 | kept |  |
| storm | 101006 | 3 | 3310 | 2117 | 8 | 95% | 230 | kept |  |
| exodus | 101007 | 3 | 2423 | 535 | 4 | 95% | 236 | kept |  |
| catalog-away | 101008 | 1 | 2382 | 460 | 6 | 94% | 230 | kept | admins-word, no-keeper |
| catalog-flood | 101009 | 3 | 3736 | 1710 | 9 | 94% | 210 | kept | admins-word, no-keeper |
| catalog-twice | 101010 | 3 | 3934 | 524 | 8 | 92% | 176 | **P28** | admins-word, no-keeper |
| denial | 101011 | 3 | 2560 | 575 | 3 | 93% | 176 | kept | admins-word, no-keeper |
| stallers | 101012 | 1 | 3182 | 626 | 9 | 88% | 176 | kept | admins-word, no-keeper |
| rollback | 101013 | 3 | 2609 | 590 | 19 | 86% | 202 | kept | admins-word, no-keeper |
| tight | 101014 | 3 | 2872 | 886 | 28 | 86% | 202 | kept |  |
| brink | 101015 | 3 | 4269 | 909 | 48 | 85% | 202 | kept |  |
| rot | 101016 | 1 | 1204 | 203 | 18 | 88% | 202 | kept |  |
| quiet | 101017 | 3 | 1233 | 241 | 16 | 88% | 191 | kept |  |
| replace-member | 101018 | 3 | 2584 | 683 | 7 | 88% | 191 | kept |  |
| restore | 101019 | 3 | 4041 | 1695 | 20 | 93% | 191 | kept | no-keeper |
| leave | 101020 | 3 | 1717 | 359 | 10 | 97% | 191 | kept |  |
| rebuild-hit | 101021 | 3 | 3081 | 846 | 15 | 92% | 173 | kept |  |
| slow-links | 101022 | 3 | 2568 | 765 | 3 | 91% | 171 | kept |  |
| laggards | 101023 | 3 | 3735 | 857 | 13 | 85% | 121 | kept |  |
| thin-reader | 101024 | 1 | 1363 | 267 | 2 | 84% | 98 | kept | no-room |
| revival | 101025 | 3 | 2626 | 547 | 4 | 53% | 75 | kept | destroyed |
| race | 101026 | 3 | 2669 | 453 | 8 | 85% | 75 | kept |  |

- **`catalog-twice` 101010** refused 129 stores with the error of [B21](bugs/b21-second-catalog.md), as 82009 did.
- The excuses of 101008 to 101011 were traced. All 37 uses of `no-keeper` came while every keeper was down, or within ten seconds after (B51). The 12 of `admins-word` followed a lost catalog (B55). The others were not traced.
- Of the 57 reproductions, 46 held, 8 failed in their setup, which shows nothing, and 3 showed their bug. One is B51. The other two ran on cores that were over 90% busy, and **their causes are not known**:
  - The case of [B34](bugs/b34-slow-rebuilders.md): 24 of 64 slots were late, the last at 1.65 deadlines (P4).
  - The case of B47: one `verify --list --timeout 10s` of 200 files ran out of time while a stranger held 16 connections to the keeper. It had taken 8 s without them. Every file was fetched.
  - Each held in a second run, after the scenarios had ended (B34's last slot at 0.66). That fits starved cores, and clears nothing.
- `drill promises --hosts 32 --k 4 --n 12`: 101100, 101101, 101102 kept every promise. **101103 broke `not-robbed`.** In 101103 a host that had been slow for 32 s lost one slot, after the keepers had twice been given old disks.
  It was not traced or repeated. The other seeds up to 101109 were stopped or not begun.
- **P68 is broken** by a host that joins under a name, and then points it elsewhere. The keeper sent a TLS greeting to 127.0.0.1 and 169.254.169.254, 14 to 19 times in 15 s, in two runs of two, and never with the name left alone.
  The threat model admits this. At the join itself, ten private addresses and names were refused.
- P73: a real host obeyed none of 14 forged, held-back or replayed orders, some after `kill -9`, and obeyed the four true ones.
- P79: simulator seeds 101200 to 101205 passed, and replayed alike, at cc7e7c8.
- a688da7 only adds a condition to the judge. The seventeen planted losses that were tried again all fail, and the true record passes. It still rests on when the disks were looked at:
  of two tries that came at the same moment on different hosts, it let one go in one planted case of two. The judge at 3a3fd73 failed both.

| | checked by | found |
|---|---|---|
| P1 to P3, P5 to P19, P21, P22, P24, P25, P27, P29, P30, P32 to P38, P42, P43, P46 to P50, P52, P53, P55, P75, P76, P78 | check, as far as it sees them, and with no liars | no violation, but for the excuses |
| P4 | check; the reproductions | no violation in the check but for the excuses; **broken** in the cases of B34 and B51 |
| P28 | check | **broken** in 101010 |
| P8, P33 | drill | **broken** in 101103, by its judge |
| P26, P31, P44, P55, P56, P62, P63, P69 | drill, as far as its rules go | held |
| P20, P31, P40, P67 | the reproductions, in part | held, but for the case of B47 |
| P68 | a script | **broken** |
| P73, P79 | a script; the simulator | held |
| P80 | only that `plan` prints the odds in docs/scale.md | nothing was measured |
| P23, P39, P41, P45, P51, P54, P57 to P61, P64 to P66, P70 to P72, P74, P77 | nothing aimed at them on real processes | |

## At a5fc431, all 27 scenarios
A checker who had written none of the code ran each seed once. Four ran at once on six cores, beside the reproductions and some unit tests, which was more than those cores could carry. Later commits were not checked.

| scenario | seed | keepers | calls | files | faults | busy | load | verdict | excuses used |
|---|---|---|---|---|---|---|---|---|---|
| calm | 110001 | 3 | 1720 | 326 | 0 | 75% | 46 | kept |  |
| one-loss | 110002 | 3 | 1376 | 260 | 1 | 72% | 46 | kept |  |
| mixed | 110003 | 3 | 3429 | 1469 | 52 | 84% | 85 | kept |  |
| hosts | 110004 | 1 | 3180 | 652 | 53 | 91% | 90 | kept |  |
| keepers | 110005 | 3 | 2819 | 643 | 33 | 93% | 154 | kept |  |
| bad-keeper | 110006 | 3 | 3898 | 890 | 18 | 93% | 154 | kept |  |
| storm | 110007 | 3 | 2914 | 2289 | 10 | 96% | 170 | kept |  |
| exodus | 110008 | 1 | 2390 | 657 | 3 | 97% | 156 | kept |  |
| catalog-away | 110009 | 3 | 2805 | 480 | 6 | 99% | 220 | **P18** | admins-word, no-keeper, no-room |
| catalog-flood | 110010 | 3 | 2847 | 1169 | 9 | 99% | 220 | kept | admins-word, no-keeper |
| catalog-twice | 110011 | 3 | 1706 | 321 | 6 | 99% | 220 | kept | admins-word, no-keeper |
| denial | 110012 | 1 | 2127 | 484 | 3 | 98% | 207 | kept | admins-word, no-keeper |
| stallers | 110013 | 3 | 2807 | 702 | 10 | 97% | 168 | kept | admins-word, no-keeper |
| rollback | 110014 | 3 | 2845 | 706 | 12 | 97% | 168 | kept | admins-word, no-keeper |
| tight | 110015 | 3 | 3116 | 489 | 31 | 98% | 164 | kept |  |
| brink | 110016 | 1 | 3302 | 744 | 42 | 95% | 168 | kept |  |
| rot | 110017 | 3 | 1402 | 297 | 18 | 92% | 96 | kept |  |
| quiet | 110018 | 3 | 1449 | 247 | 16 | 93% | 96 | kept |  |
| replace-member | 110019 | 3 | 2128 | 493 | 7 | 93% | 96 | kept |  |
| restore | 110020 | 3 | 3702 | 1567 | 18 | 97% | 174 | kept | no-keeper |
| leave | 110021 | 3 | 1905 | 395 | 10 | 96% | 128 | kept |  |
| rebuild-hit | 110022 | 3 | 3127 | 705 | 10 | 98% | 174 | kept |  |
| slow-links | 110023 | 3 | 2423 | 479 | 3 | 98% | 174 | kept |  |
| laggards | 110024 | 3 | 2352 | 667 | 8 | 93% | 174 | kept |  |
| thin-reader | 110025 | 3 | 1441 | 386 | 2 | 73% | 130 | kept | no-room |
| revival | 110026 | 3 | 2522 | 486 | 4 | 65% | 150 | **P17** | destroyed |
| race | 110027 | 3 | 2811 | 607 | 8 | 75% | 118 | kept |  |

- **`catalog-away` 110009.** Many hosts were cut off, and every keeper was down for two seconds. Three `get --list --timeout 30s` ended 14 to 26 s later with errors from that outage, and four files that had k slots were not restored.
  A file is tried again only when its pass has ended, and files on silent hosts hold that up ([B696](bugs/b696-sixteen-stuck-files-stop-a-restore.md)). That shows on fake time, but four scripts on real processes did not repeat it.
- **`revival` 110026.** Eight of 32 hosts died at once, and `status` said that they had a third of the seats or more. Unknown IDs were `unavailable` for six minutes, until `end-wait`, though the catalog was never lost.
  That is a cost of [B21](bugs/b21-second-catalog.md). The judge has no excuse for it, and was given none. It was not repeated.
- The uses of the excuses were not traced.
- Of the 57 reproductions, 47 held, 8 failed in their setup, which shows nothing, and 2 showed their bug. One is B51. In the other, [B34](bugs/b34-slow-rebuilders.md)'s, all 62 slots were late, the last at 2.22 deadlines,
  and a keeper lost its session. It held in a second run, with the last at 0.78. That is as at 6c635dc: it fits starved cores, and clears nothing.

`drill promises --hosts 32 --k 4 --n 12`, two at once. **All four first runs failed**, on cores that unit tests and scripts were using too. They were not traced one by one. None broke `placed`, `true-bytes`, `remembered` or `kept`.

| seed | cores | its timers were late by | broke |
|---|---|---|---|
| 110100 | shared | 1.5 s | **`readable`, `repaired`, `not-robbed`, `liars-caught`, `bounded`, `warned`, `progress`** |
| 110101 | shared | 1.6 s | **`readable`, `repaired`, `liars-caught`, `warned`, `progress`** |
| 110102 | shared | 2.3 s | **`readable`, `repaired`, `not-robbed`, `liars-caught`, `progress`** |
| 110103 | shared | 2.2 s | **`repaired`, `liars-caught`** |
| 110100, again | with four small scripts and a build | 0.8 s | **`repaired`, `not-robbed`, `liars-caught`, `warned`** |
| 110102, again | the same | 1.1 s | **`bounded`** |
| 110100, a third time | alone | 0.3 s | nothing |

At 6e41ead, a developer ran 110101 to 110103 one at a time on twelve idle cores. All three kept every promise, with timers under 0.1 s late and the slowest repair at 12.7 s.
That fits starved cores, and does not prove it: the code had changed too. In both failures of 110100, a trickling host's slots were rebuilt late, and with no warning, after the only keeper had lost its disk.

The promises stand as in the table for 6c635dc, but for these:

| | checked by | found |
|---|---|---|
| P17 | check | **broken** in 110026 |
| P18 | check | **broken** in 110009 |
| P28 | check | no violation, but B21's wait is still there |
| P3, P4, P5, P7, P8, P33, P47, P55, P56 | check; drill; the reproductions | no violation in the check but for the excuses, and it had no case for P47; **broken** in the drill's runs on shared cores, by the rules above; P3 and P4 also in the case of B51, and P4 in B34's |
| P20, P31, P40, P67 | the reproductions, in part | held, the case of B47 too |
| P68, P73, P79, P80 | not run | |

**Simulator seed 20** broke `counted` at a5fc431 and for some commits after it. A thief had a holder hand its shelf over, and the successor, which had no seat, died. The judge wanted that noticed within two graces, but only the holder's next challenge could show it.
Two readers took that for a false alarm. An exception was written, and then narrowed, but a second model made up two faulty records that still passed under it. So it was taken out, and the judge is as at 6c635dc.
The seed therefore fails, and is listed under B48, as a loss that a stolen key hides for longer.

**CI's seeds 1 to 500**, at e98397a and again with that exception taken out: 496 keep every promise. The other four are in `.ci/known-seeds`.

| seed | broke | what it was traced to |
|---|---|---|
| 20 | `counted` | As above: [B48](bugs/b48-stolen-key.md) |
| 325 | `not-robbed` | A thief's label on a host with a spare shelf had a keeper give that host the seat of an honest, slow one: [B48](bugs/b48-stolen-key.md) |
| 439 | `progress` | Hosts that failed the clients' proofs spoiled store after store, while three bans waited for the admin. That is [B42](bugs/b42-spoiled-stores.md), by the errors and `status`; why every group had such a host was not traced |
| 490 | `one-copy` | [B735](bugs/b735-a-slow-opening-lets-a-second-sender-in.md), by its timing and by a test that shows the same |

## At ac6823b and 834c99f, the scenarios of lost catalogs and of keepers
These were the first runs in which only a catalog that was never lost says `not_found`. Two ran at once on four cores.

| scenario | seed | commit | an unknown ID at the end | verdict |
|---|---|---|---|---|
| restore | 91301 | ac6823b | `unavailable` | kept |
| catalog-away | 91302 | ac6823b | `unavailable` | kept |
| catalog-twice | 91304 | ac6823b | `unavailable` | **P28** |
| catalog-flood | 91305 | ac6823b | `unavailable` | kept |
| keepers | 91306 | 834c99f | `not_found` | kept |
| replace-member | 91307 | 834c99f | `not_found` | kept |
| denial | 91309 | 834c99f | `unavailable` | kept |
| rollback | 91310 | 834c99f | `unavailable` | kept |
| catalog-twice | 91311 | 834c99f | `unavailable` | kept |
| bad-keeper | 91313 | 834c99f | `not_found` | kept |

`catalog-twice` 91304 refused 18 stores while paused hosts had 19 of the 36 seats. That is the wait of [B21](bugs/b21-second-catalog.md), which P28 now states as its scope.
The judge was then given the excuse `half-away`, under which the same record is kept.

## From ec349f8 to 46c8f81, during the attempt to [break the four rules](breaking-the-four-rules.md)
Each run had two cores of a busy machine. From f4f7e4b on the network is closed, but all its hosts are invited, so these runs say nothing of guests.

| scenario | seed | commit | verdict | excused |
|---|---|---|---|---|
| denial | 865001 | ec349f8 | kept | P3: 1 no-keeper |
| catalog-away | 865002 | d38be55 | kept | nothing |
| restore | 865003 | f4f7e4b | kept | P3: 10 no-keeper |
| bad-keeper | 865004 | 1182b05 | kept | nothing |
| replace-member | 865005 | 9894bd2 | kept | nothing |
| keepers | 865006 | 9894bd2 | kept | P3: 4 no-keeper |
| rollback | 865007 | 1439161 | kept | P3: 8 no-keeper |
| catalog-twice | 865008 | 46c8f81 | kept | P3: 10 no-keeper; P28: 13 half-away |
| leave | 865009 | 46c8f81 | kept | nothing |
| tight | 865010 | 46c8f81 | kept | nothing |
| tight | 865021 | 46c8f81 | kept | nothing |
| catalog-flood | 865022 | 46c8f81 | kept | P3: 8 no-keeper |
| mixed | 865023 | 46c8f81 | kept | P3: 65 no-keeper |

## At 189a2cd, after the fixes of B870 and B940
Each run had two cores of a full machine, at a high priority.

| scenario | seed | verdict |
|---|---|---|
| catalog-twice | 113601 | kept |
| denial | 113606 | kept |
| replace-member | 113611 | kept |
| bad-keeper | 113616 | kept |

## The first runs with names, S3, parts and guests
Up to four runs shared three cores of a busy machine. The last four had the programs of 31e337fa, and the others those of a quarter of an hour earlier.

| scenario | seed | verdict |
|---|---|---|
| names | 1 | kept: 2,730 calls, 80 conditional races, 85 reads of `NAME@N` with no quorum or no keeper |
| lone-keeper | 1 | kept: 1,652 reads and proofs of a file |
| parts | 1 | broken by the check itself, which gave `stat` a flag that it lacks |
| closed-network, hosts dead for good | 1 | **P17 broken**, see below. No file was lost |
| open-network, hosts dead for good | 1 | kept |
| parts | 1 | kept: 33 files, 110 resumed fetches |
| closed-network | 1 | kept |
| open-network | 1 | kept |
| names | 2 | kept: 2,481 calls |
| one-loss | 2 | kept |

The first `closed-network` killed all 14 guests and three invited hosts for good. An unknown ID then stayed `unavailable`, and `end-wait` gave up `not_found`.
The runbook says so of hosts with a third of the seats, and for guests alone it is [B869](bugs/b869-guests-can-withhold-not-found.md). P17 ends the wait only when the hosts are back.
So the scenario now keeps the same hosts away for over a deadline, reads every file at both ends of that time, and brings them back. The judge of P17 was not changed.

P29 went untested once readers could fall back on hosts. A config without hosts is not enough to restore it, since a client learns of hosts from any keeper that answers.
So `lone-keeper` also runs `verify`, and ends with a control in which both must fail for want of a keeper.

## The first upgrades of a loaded network from 0f04413
A checker who had written none of the code ran the scenario `upgrade`, two at once on two cores of a busy machine. A whole run made about 1,100 calls.
In none was a file lost, read wrongly, denied or left short of slots, and no host was banned.

| seed | old code | new program | verdict |
|---|---|---|---|
| 120001, 120002 | msr, rs | main at about 2fc23afc | broken by the check itself, and by the changelog: see below |
| 120003, 120004 | msr, rs | 92fcd4b2 | three setups failed, as no rebuild was caught under way |
| 120004 | rs | 92fcd4b2 | broken by the check itself: no slot was damaged when the keepers stopped |
| 120005 | msr | 66db0c31 | the setup failed in the same way, with shelves of 256 KiB |
| 120006 | rs | 66db0c31 | kept |
| 120005, 120007 | msr | b1760d53 | kept |
| 120008 | rs | 4d5ccbb2 | kept |

- **The changelog named only one of the old program's refusals.** After `holdfast code lanes`, an old keeper exits with `unknown code "lanes"`, before it comes to the lock. It alters nothing either way.
  The changelog and the judge now have both, and the scenario also tries an old keeper before the change of code.
- The first judge took any new copy for a file that was sent again. In 120002 all seven came from stores just after n-k hosts had died, when the old copy could not be proved. 120001's four came then too.
  The rule now covers the store of every file in a settled swarm. That sent hosts under 2% of the files' size, in challenges, and made no new copy.
- On unlimited links a rebuild ends before it can be caught, so the scenario has links of 20 Mbit/s and shelves of 4 MiB. In the runs that were kept, the shelf that was caught had no whole slot yet. In 120004 it had 87% of them.
- Closing the network leaves out a host that is still too old, and does not say so. The changelog now does.
- The scenario has no file of over 256 MiB. Apart from it, one of 300 MiB was stored by 0f04413, and then by 4d5ccbb2 under the lane code: from disk, from a pipe and through the gateway. It was not stored again, and read right.

## Before release 0.1.0
A second model, which had written none of the code, made these runs on eight cores of a busy virtual machine, four or five scenarios at once. The hypervisor took 13% of the machine's time on average.

| commit | scenarios | seeds | verdict |
|---|---|---|---|
| 9345cde7 | all 32 of that time | 31001 to 31032 | kept. The only excuse used was `no-room`, in `thin-reader`, which has just n hosts |
| 9345cde7 | the new `objects`, `budgets` and `recode` | 31101 to 31103 | kept |
| 9345cde7 | `names` | 31104 | P90 broken by the check itself: see below |
| 7251f951 | `upgrade`, `objects`, `budgets`, `parts`, `recode` | 31105 to 31109 | kept |
| 7251f951 | `catalog-flood`, `hosts`, `rollback`, `storm`, with `--code lanes` | 31110, 31111, 31113, 31114 | kept |

In 31104 a read overlapped both the write of a path and its deletion, and did not have the path. The judge took that for a read of the deletion, and so a later read of the bytes seemed stale.
But the read can as well have come before the write. The judge now allows that if the read began in time. With the read's start moved past the end of the write, it still fails the record.

In `budgets` the hosts that were looked at held a twenty-fifth of their budget, and not a fifth. Proofs come thirty times as often at that deadline, and a host goes by the traffic that it has seen.

### Two late seeds of the drill
Eight fresh seeds of `drill promises --hosts 32 --k 4 --n 12` ran there two at a time: 31201 to 31206 on 984a48dd, and 31207 and 31208 on 26a4159a. Six kept every promise, and none lost a file or gave a wrong answer.
The other two ran together, with the drill's own timers nearly a second late. In both, keepers' calls to etcd timed out while no keeper was at fault.

- **31202 broke `bounded`.** No proof was seen for 5.9 s of a flood, where 5 s are allowed. A keeper lost its session just then. At that deadline a session lasts about two seconds.
- **31201 broke `repaired` and `warned`.** The slowest slot was back after 31.2 s of the 30, and one `status` lacked its warning. The drill had destroyed every slot of one file in that group, and then the catalog.
  Rebuilds of its 12 shelves kept passing their limit of two seconds, so ever more hosts got strays of the group. It had 66 failed moves, and no other group over three. A seat whose host died meanwhile had to wait.
  The rebuilds probably waited for stalling liars to supply the destroyed file, but that was not shown. Seeds 1 to 10 of the simulator with `--faults client-lost-file,liar-stall,liar-trickle,host-kill`,
  which have the true deadline, all passed, and no rebuild in them passed its limit.

## Release 0.1.0
On 127e8ac7, the release's code, ten scenarios at a time ran on 18 cores and three seeds of the drill on the other 14, for 22 minutes. That overloaded the machine: the hypervisor took 29% of its time, and up to 60%.
No run lost a file, gave wrong bytes, denied a stored file or acknowledged a store falsely. None was repeated, so it is not known which would fail on a quiet machine.

**35 of the 36 scenarios were kept,** on seeds 32001 to 32036, and `upgrade` from 0f04413 is one of them. `revival`, seed 32002, broke P17. By the keepers' count, the eight hosts that it kills had a third of the seats.
An unknown ID then stays `unavailable`, `status` says why, and `end-wait --yes` gives up `not_found`. That is the guard against [B21](bugs/b21-second-catalog.md), for which the judge has no allowance. It was not changed.

**12 of 20 seeds of `drill promises --hosts 32 --k 4 --n 12` kept every promise,** of 33001 to 33020. The last six were all kept, as the machine grew quieter.

| seed | its timers' worst delay | rules | what was seen |
|---|---|---|---|
| 33001 | 0.7 s | `repaired`, `progress` | A slot's first new host went away, and its second began to stall. 946 stores of the 1,000 needed |
| 33003 | 0.9 s | `repaired`, `liars-caught`, `warned`, `no-keeper` | A slot was rebuilt on a liar, and was back after 30.3 s of the 30, with no warning. One read through the gateway timed out, in a flood just after a lost catalog |
| 33007 | 1.3 s | `repaired`, `settled`, `progress` | `stat` named a lost holder for too long, a shelf still moved at the end, and stores timed out for want of a quorum. Not traced |
| 33008 | 1.4 s | `repaired`, `liars-caught`, `progress` | Liars' slots took up to 37.7 s, and there were 828 stores. Not traced |
| 33009 | 1.7 s | `kept`, `progress` | A replaced shelf went to the trash 3.0 s into another holder's silence, where 2.5 s are allowed. 913 stores |
| 33012 | 0.8 s | `kept` | A shelf went to the trash just after another seat's new holder had had its disk emptied. It is the judge's [false alarm](a-quicker-gate.md#two-more-false-alarms), with a successor of under a grace |
| 33013 | 1.3 s | `warned` | One `status` did not warn of a trickling liar's slot. Not traced |
| 33014 | 0.6 s | `kept` | As in 33009, for three shelves and up to 3.9 s. In both a call to etcd had just failed, but that it delayed the orders was not shown |

In each case of `kept`, another host had the slot that was dropped. Seed 33012 also shows the rebuilds of 31201 again: several in a row passed their limit, for a file that could not be rebuilt then.

## Under narrower excuses
45b36cf9 ran once in each scenario, on two cores, under the judge of [B2020](bugs/b2020-the-judges-excused-too-much.md).

| scenario and seed | result |
|---|---|
| `quiet` 2020001, `exodus` 2020002, `keepers` 2020003, `rollback` 2020005, `rot` 2020006, `catalog-away` 2020007, `tight` 2020009, `mixed` 2020010 | kept, with no excuse |
| `thin-reader` 2020011 | kept, with `no-room` 488 times. It has just n hosts |

## With the stories
Up to eight swarms at a time shared four cores of a busy machine. Seeds 1 to 3 ran on 9766875c, 11 and 12 on aa1a626f, and the others on da0ec6e5. [The stories](stories-in-the-check.md) were being written meanwhile, and each failure here was put down to one of them.

| scenario | kept on seeds | failed |
|---|---|---|
| `revival` | 32002 | An earlier run of that seed was cut off by a time limit of 500 s, before its verdict |
| `rewrites` | 2, 12, 32002 | 1: its damage was repaired too soon. 11: a date was 2.3 s late |
| `folders` | 3, 11, 32002 | 1 and 2: it followed links wrongly |
| `resumed-twice` | 1, 6 to 10 | 32002: a forgotten version needed its root |
| `wider-code` | 6, 7 | 5: the regions had become unequal |
| `revocations` | 2, 32002 | 1: it did not expect an ambiguous name to be refused |
| `rolling-upgrade` | 6 | 5: the judge could not read the record |
| `brief-rollback`, `member-count`, `old-folder` | 1, 2, 32002 | |
| `emptied-hosts`, `two-catalogs` | 1, 32002 | |
| `missing-disk` | 5 | |

The eight seeds of the drill that had failed at 0.1.0 then ran once each at 9f37ccac, on those four cores. Its timers were up to 1.3 s late.
Seven kept every promise. Seed 33012 broke `kept`, which was [the judge's fault](bugs/b1665-kept-gives-a-false-alarm.md).

## After the last fixes
[The last check](the-last-check.md) has those runs, and says what checked each promise.

## The upgrade to protocol 4
`upgrade` ran twice at 2b7cd1f7, side by side on four cores: seed 1 from ba470c3f, and seed 2 from 0f04413. Both kept every promise, over 1,186 and 1,162 calls.
Its judge now takes `lock/held: is a directory` as an old program's refusal too.

## Sides
`sides` kept every promise on seeds 2 and 3. On seed 1 its first draft demanded `busy` of a store while a side was away, and got `unavailable`, since that side also had half of the witnesses (P28). It now takes either refusal.
`upgrade` from ba470c3f kept every promise on seed 1, with the fix of [B2880](bugs/b2880-a-lost-catalog-forgets-an-invitation.md).

## Mirrors
`mirrors` kept every promise on seed 1 at d80043ea, over 509 calls and 16 faults, on three busy cores.

## Standbys
`standbys` kept every promise on seeds 1 and 2. Its first draft gave `stat` a flag that it does not have, and so failed in its setup.

## Terms
`terms` kept every promise on seed 1, over 391 calls and 17 faults, on three cores that it shared with another swarm. Its first draft wrote a query that curl signs wrongly, and so failed in its setup.
With wrong clocks, at c4dc6103, seed 2 broke P395 and P396, and kept the rest ([B3630](bugs/b3630-a-wrong-date-brings-an-ended-group-back.md)).
At c4dc6103 with `--shelf-size 256KiB`, seed 4 kept every promise.
The scenario has not been seen to fail without the host's check of a term. Two runs of such a build kept every promise, as did one with only the keeper spoiled. Their keepers gave permanent groups a term, but by reading `Catalog.End` still refused to end them.
It has since failed on a build of a525e4b3 whose keepers end every sealed permanent group after 100 s, with that refusal taken out, and whose hosts take every slot for temporary. Seed 1 broke P392 and P395 in both of two runs.
The first run hid that behind a failed step ([B5620](bugs/b5620-the-check-hid-a-loss-behind-its-setup.md)).

## The first pass before release 0.2.0
A model that wrote none of the product ran the scenarios of `check/all bin/holdfast 9200000` on 9bc13c75, three to six at once on seven cores. Those were 84% busy on average, and often over 95%.
No run lost a file, gave a wrong answer or stopped repair. Of the 52, 43 ended and 41 were kept. As for excuses, `thin-reader` used 752 `no-room` (P4); `revival` used 1 `destroyed` (P11), 1 `destroyed` (P48).
There was no time for `bad-keeper`, `denial`, `stallers`, `replace-member`, `recode`, `slow-links`, `laggards`, `budgets`, `open-network`.

| scenario | seed | calls | seconds | cores | verdict |
|---|---|---|---|---|---|
| `calm` | 9200000 | 1118 | 207 | 0.8 | kept |
| `one-loss` | 9200001 | 1183 | 177 | 1.2 | kept |
| `mixed` | 9200002 | 2899 | 382 | 1.8 | kept |
| `hosts` | 9200003 | 3208 | 332 | 1.9 | kept |
| `keepers` | 9200004 | 3624 | 391 | 1.4 | kept |
| `storm` | 9200006 | 3363 | 344 | 2.5 | kept |
| `exodus` | 9200007 | 2357 | 329 | 1.6 | kept |
| `catalog-away` | 9200008 | 3274 | 382 | 1.4 | kept |
| `catalog-flood` | 9200009 | 3135 | 354 | 1.8 | kept |
| `catalog-twice` | 9200010 | 2664 | 332 | 1.5 | kept |
| `rollback` | 9200013 | 3112 | 361 | 1.8 | kept |
| `tight` | 9200014 | 3348 | 380 | 1.7 | kept |
| `brink` | 9200015 | 3505 | 357 | 1.6 | kept |
| `rot` | 9200016 | 1555 | 166 | 1.4 | kept |
| `quiet` | 9200017 | 1388 | 274 | 1.1 | kept |
| `restore` | 9200019 | 4004 | 431 | 1.7 | kept |
| `leave` | 9200020 | 2215 | 281 | 1.2 | kept |
| `rebuild-hit` | 9200022 | 2468 | 348 | 1.8 | kept |
| `thin-reader` | 9200025 | 1193 | 253 | 0.8 | kept |
| `revival` | 9200026 | 1913 | 550 | 1.1 | kept |
| `race` | 9200027 | 1829 | 254 | 1.5 | kept |
| `names` | 9200028 | 1931 | 181 | 1.8 | **INCOMPLETE** |
| `parts` | 9200029 | 614 | 112 | 1.5 | kept |
| `objects` | 9200030 | 2715 | 240 | 1.9 | kept |
| `closed-network` | 9200032 | 2608 | 269 | 1.4 | kept |
| `lone-keeper` | 9200034 | 207 | 129 | 0.8 | kept |
| `rewrites` | 9200035 | 1001 | 129 | 1.1 | **BROKEN P90** |
| `folders` | 9200036 | 243 | 118 | 1.1 | kept |
| `mirrors` | 9200037 | 412 | 79 | 1.7 | kept |
| `brief-rollback` | 9200038 | 30 | 132 | 0.1 | kept |
| `emptied-hosts` | 9200039 | 55 | 147 | 0.5 | kept |
| `two-catalogs` | 9200040 | 285 | 267 | 0.5 | kept |
| `resumed-twice` | 9200041 | 8 | 120 | 0.4 | kept |
| `member-count` | 9200042 | 473 | 99 | 1.0 | kept |
| `old-folder` | 9200043 | 310 | 60 | 1.1 | kept |
| `revocations` | 9200044 | 27 | 43 | 0.6 | kept |
| `wider-code` | 9200045 | 168 | 236 | 0.8 | kept |
| `missing-disk` | 9200046 | 10 | 45 | 0.5 | kept |
| `relays` | 9200047 | 9 | 87 | 0.5 | kept |
| `sides` | 9200048 | 388 | 88 | 1.0 | kept |
| `sums` | 9200049 | 103 | 302 | 0.5 | kept |
| `terms` | 9200050 | 297 | 286 | 0.8 | kept |
| `standbys` | 9200051 | 4 | 84 | 0.5 | kept |

- **`rewrites` was out of date.** It destroys an upload's part, and demands that the Complete fail. But a part now [waits in its front](s3-uploads-as-one-file.md), so nothing was destroyed, and the Complete was true.
  The story now uses a front with `--hold-mib 0`, and makes sure that the part was stored. It also completes a waiting part whose bytes the network has lost, and reads that back.
- **`names` was incomplete** by [B2640](bugs/b2640-ls-with-no-keeper-is-slow.md), which is now fixed.
- **`names` also depended on luck.** It kills two hosts of 20, and loses the catalog when the keepers have hardly had a quorum since. On seed 9200128 they had 47 of 456 seats, just over the tenth that may stay unheard.
  The keepers rightly stayed unsure, `status` asked for `end-wait`, and the name could not be resumed. The story now runs `end-wait` in that case alone.

| scenario | seed | program | story | verdict |
|---|---|---|---|---|
| `rewrites` | 9200135 | 9bc13c75 | new | kept |
| `names` | 9200128 | 10d1855b, with half of the fix | old | **BROKEN P11**, as above, and P101 had no case |
| `names` | 9200128 | 10d1855b, with the fix | new | kept. It did not need `end-wait` |
| `names` | 9200328 | the same | new, but shorter and with three dead hosts, so that it would | kept, after `end-wait` |

## The final check before release 0.2.0
[Its own page](checking-release-0.2.md#the-final-check-on-real-processes) has every run, on 5007672d.

## Old and full, and direct stores of parts
These ran on two cores, with the program of a525e4b3.

| scenario | seed | program | verdict |
|---|---|---|---|
| `parts`, which now kills direct stores too | 1 | as it is | kept |
| `old-and-full` | 1 | as it is, twice | **BROKEN P5** both times. P4 was kept, and the slowest repair took 12 s of 60 |
| `old-and-full` | 1 | [without the fix of B5011](seeds-at-the-limits.md) | **BROKEN P4**, as it should be: two slots were lost for 110 s while a host had room. P5 as above |

P5 broke because `put` of a folder ended a file as `failed`, and not `busy`, when its timeout passed before that file had been read.
