# Checking release 0.2

## First pass: scripts and upgrades
A model that wrote none of the product ran these on 9bc13c75, up to seven at once on five cores, which were mostly 70 to 95% busy. No run lost a file or gave a wrong answer.

### The reviewers' scripts
Models that reviewed earlier releases left 76 scripts, each of which shows one bug on real processes. They are not in the repository.

| scripts | held | showed a bug | could not be set up |
|---|---|---|---|
| 61 that held at ba470c3f | 58 | 1 | 2 |
| 15 that showed their bug there | 14 | 0 | 1 |

| script | cause | afterwards |
|---|---|---|
| `gateway_passes_512_mib_on_an_object_of_10000_parts` | A regression: the peak was 543 MiB ([B3831](bugs/b3831-terms-took-a-gateway-past-its-bound.md)) | Mended. The peak was then 354 MiB |
| `host_takes_far_more_than_its_traffic_budget` | A long `TMPDIR` hid running hosts from `host status`, as at ba470c3f ([B3830](bugs/b3830-a-long-tmpdir-hid-a-running-host.md)) | Mended. It held with a short `TMPDIR` before the fix, and with the long one after |
| `plain_keeper_is_ready_without_a_quorum` | The script waits 3 s for a 503 that takes 3.02 s, in both releases ([B1446](bugs/b1446-four-false-reports.md)). On these busy cores it lost that race in 3 runs of 3, and with ba470c3f in 1 of 3 | A copy that waits 5 s held: the last 200 was within 4 s, where 30 are allowed |
| `hosts_on_the_keepers_lan_take_seats` | Its first store is now refused, as the changelog says | A copy that stores with ba470c3f and then upgrades shows [B2784](bugs/b2784-no-rebuild-out-of-a-private-network.md). It stays open, since a fix needs a new call by which a host sends its shelf |

After the two fixes, 14 other scripts for S3, names and the gateway were run again, and held.

### Upgrades
`check/run bin/holdfast --scenario upgrade --old PROGRAM`, with each release built from its commit. A run makes about 1,200 calls.

| from | seeds that kept every promise | others |
|---|---|---|
| ba470c3f | 844572 with the scenario as it was, then 490374 and 27154 | 146907 broke P75: `status` left out a host that was too old ([B3832](bugs/b3832-status-forgot-an-old-host.md), mended) |
| 779d6422 | 531715 as it was, then 665933 and 811954 | 665933 could not be set up at first |
| 0f04413 | 433277 as it was, then 409781 and 77859 | |

With B3832 mended, seeds 146907 and 1 from ba470c3f kept every promise. The failure depended on timing, so the evidence for that fix is its tests.

The scenario differed from the changelog in three ways, and now follows it:
- It signed the sides about 40 s after step 6, once it had changed the code and invited the hosts. A closed network now signs at step 7.
- It never asked `invitation sides` for a proposal.
- It refreshed the readers' config with the new program, which only the steps from 0f04413 call for. The read with no keeper now uses a config that the old program wrote.

Seed 665933 failed before the upgrade began. To interrupt a repair the scenario killed the fullest host, which was one whose shelves had all just been rebuilt elsewhere, so no repair began. It now passes over those hosts. No judge changed.

The scenario has one invitation, no names and no S3 front. So a network of ba470c3f with three invitations, a name, a file in parts and a bucket was also upgraded by the seven steps, once and without load.
The old client was told to upgrade. Stores were `busy` until the proposed sides were signed, and reads worked meanwhile. The bucket's ETags and dates were unchanged.
Every file was then read with no keeper through the old readers' config. The files and the name were read after a lost catalog, and without one invitation's hosts.

### What this did not check
- In the six runs whose records were read, the rebuild that was cut short had no whole slot yet.
- No upgrade of names or buckets was made under load, nor any with hosts of over a few MB.

## The final check on real processes
A model that wrote none of the product ran these on 5007672d, and changed neither it nor a judge. No run lost a file, gave a wrong answer or stopped repair. But four of the drill's 20 seeds failed, by reads that timed out, late repairs or seats that moved without cause. That is far over the aim of 0.3%.

| | planned | ended | result |
|---|---|---|---|
| scenarios of `make check` | 52 | 52 | All kept |
| upgrades under load, from three releases | 6 | 6 | All kept |
| fresh seeds of the drill | 20 | 20 | 16 kept |
| the reviewers' scripts | 76 | 76 | 75 held |
| two adapted copies of those, and the upgrade of names | 3 | 3 | 2 held |

The drill ran one seed at a time on cores of its own, with its swarm in memory. All else shared the rest of twelve cores, which were 80% busy on average, and 95% or more for 12% of the time. The simulator had the machine's other twenty.

### The drill
`drill promises --hosts 32 --k 4 --n 12 --seed SEED`. The deadline is 30 s, and the grace 5 s. The first nine seeds had three cores each, which proved too few, so the rest had four.

| seed | cores | stores | slowest repair | its timers' worst delay | verdict |
|---|---|---|---|---|---|
| 9400101 | 3 | 1330 | 18.3s | 727ms | kept |
| 9400102 | 3 | 1253 | 22.1s | 4.075s | **readable, counted, warned** |
| 9400102, again | 4 | 1307 | 16.1s | 896ms | kept |
| 9400103 | 3 | 1286 | 20.9s | 2.359s | kept |
| 9400104 | 3 | 1434 | 30.7s | 618ms | **repaired, liars-caught** |
| 9400105 | 3 | 1518 | 8.1s | 405ms | kept |
| 9400106 | 3 | 1530 | 9.1s | 635ms | kept |
| 9400107 | 3 | 994 | 20.2s | 3.705s | **readable, repaired, not-robbed, progress** |
| 9400107, again | 4 | 1132 | 17.1s | 2.122s | **readable, not-robbed, counted, warned** |
| 9400108 | 3 | 1437 | 10.2s | 432ms | kept |
| 9400109 | 3 | 1392 | 14.9s | 834ms | kept |
| 9400110 | 4 | 1459 | 25.7s | 248ms | kept |
| 9400111 | 4 | 1426 | 16.2s | 378ms | kept |
| 9400112 | 4 | 1505 | 16.8s | 311ms | kept |
| 9400113 | 4 | 1400 | 7.7s | 843ms | kept |
| 9400114 | 4 | 1337 | 12.8s | 474ms | kept |
| 9400115 | 4 | 1454 | 15.1s | 521ms | kept |
| 9400116 | 4 | 1295 | 26.8s | 991ms | **readable** |
| 9400117 | 4 | 1432 | 24.7s | 167ms | kept |
| 9400118 | 4 | 1348 | 19s | 187ms | kept |
| 9400119 | 4 | 1375 | 23.8s | 902ms | kept |
| 9400120 | 4 | 1338 | 12.4s | 120ms | kept |

Every failure came after 20 or 21 of the 32 hosts had been away for 10 to 20 s, when the repair of nearly every shelf filled the cores. Two seeds were run again on four cores, which erases nothing.
- **9400102 was starved.** 88 reads that were owed timed out just after those hosts woke. Of the reads begun in those 11 s, 88 of 189 timed out in the drill's own process, and 2 of 79 through the gateway. That is the pattern of [B1426](bugs/b1426-reads-hang-among-slow-and-lossy-hosts.md).
  `counted` and `warned` were the judge's mistake, as the shelves had moved ([B4011](bugs/b4011-a-starved-drill-dates-repairs-late.md)).
- **9400104 repaired two shelves 0.2 and 0.7 s late.** A trickler was found late, and its successor died at once ([B4010](bugs/b4010-a-tricklers-successor-died-at-once.md)).
- **9400107 was starved.** Its cores were 97 to 100% busy for 40 s, and keepers lost their sessions at least three times. 355 reads that were owed failed, as in B1426, and it made 994 of the 1,000 stores that `progress` needs.
  The keepers took up to 12 s to see that hosts were back, and meanwhile moved six of their seats (`not-robbed`). `repaired` names three slots whose holders came back, and then trickled or restarted.
  The judge dates those from the first absence, as in [B2461](bugs/b2461-the-judge-takes-two-losses-for-one.md), and each moved within 21 s of the second fault.
  **It failed on four cores too,** with its timers 2.1 s late. 168 reads failed, and the host whose answers pass through the drill's own process was declared gone and lost 19 seats, both as in B1426. `counted` and `warned` were B4011 again.
- **9400116 showed B1426 on four cores.** 17 reads of the drill's own clients, each begun while its file had just k sound slots, timed out 10 to 13 s after the hosts woke. The gateway's 87 reads of those seconds all ended well, and each file was read later.
  The cores were full for about ten seconds. Whether the client also has a queue of its own is still not known.

### The scenarios
These are the scenarios and seeds of `check/all bin/holdfast 9400000`. *Busy* is the mean for the shared cores during the run.

| scenario | seed | calls | seconds | busy | verdict | excuses used |
|---|---|---|---|---|---|---|
| `calm` | 9400000 | 1523 | 176 | 83% | kept |  |
| `one-loss` | 9400001 | 1341 | 158 | 83% | kept |  |
| `mixed` | 9400002 | 3731 | 373 | 79% | kept |  |
| `hosts` | 9400003 | 3947 | 356 | 75% | kept |  |
| `keepers` | 9400004 | 3834 | 356 | 83% | kept |  |
| `bad-keeper` | 9400005 | 3736 | 385 | 86% | kept |  |
| `storm` | 9400006 | 3534 | 351 | 85% | kept |  |
| `exodus` | 9400007 | 2846 | 335 | 81% | kept | 32 `no-quorum` (P4), 578 `no-room` (P4) |
| `catalog-away` | 9400008 | 2800 | 334 | 83% | kept |  |
| `catalog-flood` | 9400009 | 3381 | 358 | 84% | kept |  |
| `catalog-twice` | 9400010 | 3080 | 292 | 84% | kept |  |
| `denial` | 9400011 | 2339 | 287 | 89% | kept |  |
| `stallers` | 9400012 | 2964 | 351 | 88% | kept |  |
| `rollback` | 9400013 | 2594 | 352 | 86% | kept |  |
| `tight` | 9400014 | 3265 | 352 | 86% | kept |  |
| `brink` | 9400015 | 2400 | 322 | 88% | kept |  |
| `rot` | 9400016 | 1514 | 160 | 77% | kept |  |
| `quiet` | 9400017 | 1735 | 269 | 73% | kept |  |
| `replace-member` | 9400018 | 2152 | 260 | 77% | kept |  |
| `restore` | 9400019 | 4153 | 456 | 83% | kept |  |
| `leave` | 9400020 | 1959 | 210 | 81% | kept |  |
| `recode` | 9400021 | 2277 | 241 | 77% | kept |  |
| `rebuild-hit` | 9400022 | 3615 | 345 | 70% | kept |  |
| `slow-links` | 9400023 | 3165 | 305 | 80% | kept |  |
| `laggards` | 9400024 | 2849 | 275 | 75% | kept |  |
| `thin-reader` | 9400025 | 939 | 236 | 82% | kept | 488 `no-room` (P4) |
| `revival` | 9400026 | 2935 | 541 | 78% | kept | 1 `destroyed` (P11), 1 `destroyed` (P48) |
| `race` | 9400027 | 2405 | 225 | 85% | kept |  |
| `names` | 9400028 | 2326 | 177 | 85% | kept |  |
| `parts` | 9400029 | 662 | 117 | 89% | kept |  |
| `objects` | 9400030 | 2430 | 189 | 72% | kept |  |
| `budgets` | 9400031 | 1669 | 177 | 70% | kept |  |
| `closed-network` | 9400032 | 2363 | 251 | 70% | kept |  |
| `open-network` | 9400033 | 2511 | 271 | 73% | kept |  |
| `lone-keeper` | 9400034 | 240 | 109 | 90% | kept |  |
| `rewrites` | 9400035 | 987 | 128 | 83% | kept |  |
| `folders` | 9400036 | 267 | 102 | 80% | kept |  |
| `mirrors` | 9400037 | 395 | 77 | 77% | kept |  |
| `brief-rollback` | 9400038 | 30 | 133 | 89% | kept |  |
| `emptied-hosts` | 9400039 | 55 | 138 | 76% | kept |  |
| `two-catalogs` | 9400040 | 292 | 260 | 79% | kept |  |
| `resumed-twice` | 9400041 | 8 | 115 | 79% | kept |  |
| `member-count` | 9400042 | 375 | 102 | 90% | kept |  |
| `old-folder` | 9400043 | 331 | 59 | 78% | kept |  |
| `revocations` | 9400044 | 27 | 39 | 78% | kept |  |
| `wider-code` | 9400045 | 168 | 215 | 78% | kept |  |
| `missing-disk` | 9400046 | 10 | 45 | 78% | kept |  |
| `relays` | 9400047 | 9 | 71 | 91% | kept |  |
| `sides` | 9400048 | 350 | 95 | 88% | kept |  |
| `sums` | 9400049 | 103 | 294 | 77% | kept |  |
| `terms` | 9400050 | 317 | 284 | 79% | kept |  |
| `standbys` | 9400051 | 4 | 79 | 89% | kept |  |

These three scenarios have used the same [excuses](../check/README.md#the-excuses) before. `no-quorum` is [B51](bugs/b51-nothing-without-keepers.md), and the others have arguments.

### The upgrades
Seed 1 from ba470c3f is CI's case. It ran three times, to see whether it is steady.

| from | seed | calls | seconds | verdict |
|---|---|---|---|---|
| ba470c3f | 1 | 1222 | 304 | kept |
| ba470c3f | 1 | 1179 | 294 | kept |
| ba470c3f | 1 | 1146 | 300 | kept |
| ba470c3f | 9400052 | 1182 | 243 | kept |
| 779d6422 | 9400053 | 1098 | 230 | kept |
| 0f04413 | 9400054 | 1080 | 225 | kept |

The script that upgrades names, a bucket and three invitations from ba470c3f held again.

### The reviewers' scripts again
All held, but for `hosts_on_the_keepers_lan_take_seats`. As in the first pass, it cannot be set up as it stands, and its adapted copy shows [B2784](bugs/b2784-no-rebuild-out-of-a-private-network.md), which is open.
