# Breaking each thing that a keeper needs

- **Problem.** [The fixes for stalled repair](a-keeper-gives-up-its-work.md) had been tested only by their author. Under any failure of a
  keeper, repair must finish within the deadline or `status` must say why not.
- **Options.** A second model broke a keeper in 26 ways under load: alone, as one of several, and all keepers at once.
- **Choice.** We fixed eight faults. Where no keeper can answer, `status` now says how each one failed.
- **Figure.** One broken keeper among several seldom held up repair. With a lone keeper or all at once, the process had died or `status` had
  blamed the hosts, and a link that dropped only large packets had cost honest hosts their shelves.
- **Since then.** [A second review](#a-second-review), by another model, tried 38 ways and found three more faults.
  [A third](#a-third-review) checked those fixes, and took up what the second left open.

## How
`holdfast dev` with 20 hosts, 3 of 9 and a deadline of 40 s, with two stores and four fetches a second. A second after the break, two hosts
were killed and two deleted their shelves, starting with hosts that the broken keeper watched. The break lasted a deadline, and nothing
restarted a keeper that died. Disks were ext4 on a loop device: filled, made read-only by an error, shut down, or frozen. We polled
`status`, each keeper, the dashboard and `/metrics`.

A number is the seconds until `inspect` found every slot on a live host's disk. It includes the time that `inspect` takes, on a busy
machine, so differences of ten seconds mean nothing. Otherwise repair did not finish: *said* is when `status` first gave the cause, *not
first* means that its last report began with something else, and *no answer* that it exited with `unavailable`. † means that a keeper's
process ended. Each cell is **before / after** the fixes, a single run each; – was not run. *After* is the last run of that case, and not
all of those had the later fixes.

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

In these runs no fetch gave wrong bytes or `not_found`, and every acknowledged file had all its slots again once the break was undone.
`status` never warned before a break. After the fixes it was never green from the twelfth second on, in a run that did not heal.

## What we fixed
| fault | fix | other options, rejected by reasoning |
|---|---|---|
| Large packets were dropped. Pings passed and proofs did not, so shelves were given up as stalled and a host failed a probe. The dashboard said that 46 files could not be read, while every fetch worked | three pings in a grace carry 1,500 bytes each way, and all pings do until one is answered. The fault then looks like a silence, which other nodes must confirm | stopping the clock that times hosts whenever many of them stall would let those hosts stop it with nobody confirming. Padding every ping is 24 MB/s at the target |
| A keeper that was cut off, but watched only one live host, did not see that most hosts were out of its reach. It kept its groups and repaired none | after a move fails it pings 32 good hosts, drawn by seats, and takes itself for cut off if most do not answer | counting failed moves: hosts can fail those |
| etcd panics at the first write that the disk refuses, and so does Pebble. A lone keeper's fetches stopped with it | the goroutine that failed is stopped for good and the member is cut off from its peers. The keeper goes on, and exits once its disk works | restarting etcd in place: the old one still holds its files' locks. Exiting at once: it cannot start on that disk |
| A keeper that was dead, or had no session, left `status` green | a warning after a grace, with its own reason if it answers; `keepers_absent` | |
| The first warning and the dashboard's headline blamed hosts | keepers' failures come first, and the headline is "Repair may have stopped"; `keepers_failing` | |
| The dashboard needed a session | it falls back on what a keeper last knew. `/metrics` does not, as old figures would fire alerts; `NoQuorum` fires instead | |
| Hosts' idle connections held a lone keeper's last descriptors, so `status` could not connect | a server that cannot accept closes its idle connections | |
| `stat` had no last proof after a restart | it gives the earliest date that the proof can have | writing proofs down; a challenge for each `stat`, which strangers could order |

## What I had wrong
- Padding seemed enough, as the case of the fourth keeper healed in 22 s with it. A second run did not heal: that keeper had few hosts.
  After the second fix, three runs in which all its hosts had left beforehand healed in 9, 10 and 15 s.
- At first a keeper with a dead etcd also waited for its descriptors to come back. But a restart is the cure for those, so it now waits only
  for the disk.
- The first runs with a restart after damage to the index paired a new client with an old swarm, on overloaded cores. No fetch worked, and
  healing took up to 44 s. The table has the runs with one build.

## When no keeper can answer
Four cells above have *no answer*. `status` now ends by asking all keepers at once, for up to 20 s, and has a line for each that fails: it
refused the connection, was out of reach, took the connection and never answered, or gave a reason. A keeper without a session also says so
if a tick has lately been late. These runs had 12 hosts, a deadline of 40 s and no load, and `status` was first run 6 s after the break. One
run each:

| broken | said, in seconds after the break | what |
|---|---|---|
| 8 descriptors, one keeper or all three | 26 | took the connection and never answered, so is paused or out of processor or descriptors. By 33 s all had exited, and it said that they were not running |
| a lone keeper stopped | 26 | the same first line |
| nice 19 beside four busy loops, all three | 9 | a keeper's own words: it is paused, or short of processor |
| the same, a lone keeper | 15 | the same. At 8 s it had answered with no warning |

A spare descriptor, to be closed when a caller finds none, was not built. Any of the keeper's own calls, or any host's, would take it first,
and under a limit of 8 it must also be one of the first eight.

## Not done
- A keeper that cannot take a connection cannot say whether descriptors or processor are the cause. Its log does.
- With 45 descriptors on all three, `status` gave the cause at 5 s. Two members then exited, and the third spoke only of the quorum.
- If all keepers are down half of the time, `status` warns or fails from the first second, but names the restarts only with the third
  session, at 37 to 40 s.
- Stores that fail at a keeper leave shelves to be dropped. In a swarm this small that passed for a surge of drops, and `status` suspected a
  stolen key. A blank shelf now skips the trash, and so is not counted.
- Keepers that all miss a fifth of the hosts move those hosts' shelves after two graces, as designed, and warn.
- A keeper cannot start on a disk that refuses writes.

## A second review
It followed the split of the keeper into services, and its reviewing model had written none of the above. The swarm had 16 hosts, 3 of 9 and a
deadline of 30 s, with 2.5 stores and 4 fetches a second, on a busy machine. With the break, two hosts were killed and one deleted its
shelves. If that was repaired, the same happened again two seconds later, so that files stored during the break counted too. The break
lasted to the end.

Two numbers are the seconds from each loss until `inspect` found every slot on a live host and `stat` called every file whole. In brackets
is when `status` first named the broken keeper, if it did. Otherwise repair did not finish: *said* is when `status` gave the true cause,
after the time of an earlier warning that did not. Cells are single runs, and → leads to the runs after this review's changes.

| broken | a lone keeper | one member of three | all three |
|---|---|---|---|
| nothing | 9, 7 | 7, 8 | |
| disk full | said 4 | 7, 7 (3) | said 4 |
| disk read-only | said 3 | 8, 7 (3) | said 3 |
| disk frozen | 3; said 5 | 12, 8 (6) | 3; said 5 |
| the same, with the log on it | 4; said 6 | 8, 7 (9) | 3; said 6 |
| disk at 2 writes a second | **3; blamed the quorum** → said 3 | 8, 8 | **3; blamed the quorum** → said 4 |
| `data` deleted | 14, 8 † | 8, 8 | 7, 7 † |
| disk unmounted | 8, 7 † | 7, 7 | 8, 8 |
| the log's pipe is full | 7, 7 | 7, 7 | 9, 8 |
| index and saved mirror overwritten | 9, 7 | 9, 9 | 8, 8 |
| the same, cut to nothing | 8, 7 | 11, 8 | 7, 8 |
| the same, deleted | 10, 7 | 7, 13 | 7, 8 |
| the same, damaged in part, and a restart | 7, 7 | 6, 8 | 8, 8 |
| an old copy of them, and a restart | 7, 7 | 8, 8 | 8, 8 |
| saved mirror unreadable, and a restart | 7, 7 | 8, 8 | 8, 8 |
| etcd's database overwritten | **not running 4** | 9, 7 (8) | **not running 3** |
| the same, and a restart | 7, 10 | 7, 7 | 7, 7 |
| etcd's log damaged, and a restart | 7, 7 | 7, 7 | 8, 8 |
| etcd's quota | said 1 | | said 1 |
| etcd's ports blocked | said 3 | 7, 7 (7) | said 3 |
| etcd's packets over 600 bytes dropped | 8; said 9 | **no repair**, twice: said 11 and 13 | 8; said 10 |
| packets over 1,200 bytes between keepers dropped | | 8, 9 | 8, then said 18 |
| deaf to other keepers | | 11, 13 (7) | |
| 40 descriptors | said 4 | 8, 8 (6) | said 7 |
| 12 descriptors | **no answer 16** | 12, 8 (3) | **no answer 16** |
| hosts' packets dropped | 1; said 4 | 8, 7 (5) | 1; said 4 |
| connections to hosts reset | 1; said 4 | 8, 8 (4) | 1; said 4 |
| no new connections to hosts | 11, 11 | 12, 8 | 12, 11 |
| packets over 1,200 bytes from hosts dropped | 2; said 4 | 7, 7 (4) | 2; said 5 |
| the same, to hosts | 2; said 4 | 8, 7 (4) | 2; said 5 |
| 40% of hosts' packets dropped | 10, 9 | 9, 11 | 12, 13 |
| 20 kB/s from hosts | 1; said 7 | 16, 7 (15) | 4; said 7 |
| connections from hosts stop after 12 kB | **9; asked for more hosts** → said 12 | **the same, in one run of three** → 7 to 22 in seven runs | **9; asked for more hosts** → said 10 |
| five hosts out of reach | 7, then said 8 | **no cause, in three runs of five** → 7 to 9 in four runs | 8, then said 8 |
| stopped | **no answer 16** | 10, 8 (7) | **no answer 16** |
| stopped 3 s in 4 | said 3 | 10, 7 (4) | said 3 |
| stopped 0.45 s in 0.5 | 10, 9 | 10, 10 | 10, 11 |
| 1% of a core | said 4 | 8, 9 (9) | said 3 |
| down 3.5 s, up 3.5 | 2; said 12 | 11, 7 (7) | 2; said 12 |

† When the break was held for longer, the keepers exited after 27 or 28 s, and `status` said that they were not running. Until then they
acknowledged stores and did not warn. *No answer* is the line for a keeper that took the connection: it is paused, or out of processor or
descriptors. A fourth keeper that was no member had its disk filled or frozen, its log blocked, its descriptors or processor limited, or its
links to etcd or to hosts broken, and every loss was repaired within 23 s. In about 190 runs no fetch gave wrong bytes or `not_found`, no
host was banned, and `status` never warned before a break. Once a break was undone, repair took at most 13 s. The exceptions took 27 to 31
s, and all followed dropped packets of etcd's, probably because TCP had backed off.

| fault | change | what else was tried |
|---|---|---|
| A disk that was slow, and not hung, ended every session. `status` spoke only of the quorum | a keeper without a session gives the time of its last test write, if that is over an election timeout | |
| Connections stopped after 12 kB, as behind some firewalls. Pings passed on new connections, and proofs did not. The keeper gave up 61 sound shelves as stalled, seated few new ones, and `status` asked for more hosts | the test of a link after a failed move carries 24 KiB each way. Beside other warnings, `status` names a keeper that finds most of its hosts slow | giving up the work when this keeper alone finds most hosts slow. Three runs of four still failed: its failed first proofs made the other keepers' hosts slow too |
| A keeper missed five hosts of twelve, which were the only ones free to take its shelves. `status` warned of the loss's age at 28 s, with no cause | it is cut off at a third of the hosts, as for its own hosts, and not at half | |

The larger test of a link left the light storm's heal time alone: 12.1 and 11.1 s before, and 11.6 and 10.7 s after, on seeds 1 and 2. Fetch
p99 was 4.8 and 2.2 times calm before, and 5.1 and 2.8 after, each from under a hundred fetches.

One run seemed to leave a loss unrepaired while `status` was green. `inspect` had found every slot at 9 s, and the review's own `stat` was
timing out. The table has the run with a longer timeout.

## A third review
Its reviewing model had written none of the above, and used the second review's swarm and load. Nobody else has reviewed the changes that it made.
In about 125 runs no fetch gave wrong bytes or `not_found`, no host was banned, and `status` never warned before a break.

The second review's fixes held under these variations. Cells are as above, and were run before this review's changes. *Stalled* counts sound
shelves that were given up.

| broken | one member of three | all three |
|---|---|---|
| connections from hosts stop after 6 kB | 12, 22; **3 stalled** | said 4; **92 stalled** |
| after 12 kB | 10, 7 | said 9; **26 stalled** |
| after 40 kB; after 100 kB | 10, 8; 7, 8 | 10, 9; 8, 8 |
| after 12 kB, from half of the hosts | 9, 8 | 10, then said 14; **31 stalled** |
| connections to hosts stop after 12 kB | 7, 7 | 8, 9 |
| packets over 600 bytes from hosts dropped | 7, 7 | said 6 |
| 60 kB/s from hosts | 7, 7 | said 9; **1 stalled** |
| 60% of hosts' packets dropped | 13, 29 | 20, then said 13; **16 stalled** |
| 2 hosts of 16 out of reach; the 3 emptiest | 7, 7; 11, 11 | –; 7, 7 |
| 4; 5; 8 hosts out of reach | 11, 9; 10, 8; 11, 8 | 8, then said 4; 8, 4; said 4 |
| disk at 2 writes a second | **stopped all three in one run of four,** and said 3 | said 3 |
| at 10; at 40 | 7, 8; – | said 6; 10, 8 |
| etcd's packets over 600 bytes dropped | **stopped all three in one run of four,** and named no member | |

| fault | change | result |
|---|---|---|
| Every keeper's connections stopped early, and sound shelves were given up as stalled | before a stall counts, the keeper sends 24 KiB each way to up to 32 hosts that answer heartbeats. If those with over two thirds of the seats fail, no stall counts for two graces, and the keeper gives up its work and says why | no shelf stalled with a cut at 6 or 12 kB, on three keepers or one alone |
| A keeper could not reach the only free host, and `status` gave no cause. A test reproduces it; real processes did not | beside the warning of an old loss, `status` quotes each keeper's last failed move | it needs no list of causes, and comes at 11/12 of the deadline |
| One member with a slow disk or a narrow link stopped all three keepers | a keeper that is using another member returns to its own when the other falls behind. A leader steps down if it cannot commit a 2 KiB write for a session | 16 runs of 16 were repaired within 16 s, 13 of them with the leader or the busiest member broken, and ten before the write was made large. `status` names the member once it has had no session for a grace |

After those changes, and after the reshaping of probes and offences, each thing was broken once more:

| broken | one member of three | all three |
|---|---|---|
| disk: full; frozen; 2 writes a second | 7, 7; 7, 8; 7, 7 | said 3; –; said 3 |
| index: damaged, with a restart for one member | 7, 7 | 13, 7 |
| etcd: ports blocked; packets over 600 bytes dropped; quota | 9, 7; 7, 8; – | said 3; said 9; said 1 |
| 40 descriptors | 7, 7 | said 4 |
| links: all cut; stop after 12 kB | 7, 7; 9, 7 | said 4; said 5 |
| processor: 1% of a core; stopped 3 s in 4 | 10, 7; – | said 6; said 3 |

### What I had wrong
- I took the leader for the cause, as the second review had, and made it step down. Four runs of twelve still stopped. The healthy members had
  elected a leader, but their keepers had connected to the broken member at start-up, and its own database still answered their probes.
- Making every probe linearizable left three runs of fourteen stopped: any byte from the member, even a gRPC ping, excused it as busy.
- The leader's first test write was small. The new test failed 4 times in 24, as followers' large writes never reached a leader that committed its own.
- The test of the link first failed at a third of the seats. Seeds 20 and 29 then broke `repaired`, because a staller kept its shelves. The
  liars' proxy failed every such test at the time, which may have been the cause, but a real league could do the same on purpose.

### Older reproductions, run again
| case | result |
|---|---|
| `data` deleted under one keeper, all three, or a lone one | they acknowledged 57 to 61 stores and exited after 25 or 26 s. Two hosts were then killed and the keepers restarted. Every acknowledged file was read back, so we changed nothing |
| the catalog lost while 8 or 12 hosts of 16 were frozen | no `not_found`, and `status` said that hosts were awaited. Once they were back every file was read, and an unknown ID was `not_found` |
| 250 keys that leave every other ping open, for 5 minutes at the default deadline | the keeper peaked at 182 MiB and 1,063 descriptors, and no store or fetch failed. It used to panic at 4,000 |
| the same keys, with replies of 1 MiB; joins without pause from one address | 102 and 143 MiB, in runs of about 20 s. Losses were repaired within 13 s |
| a host that has deleted its shelves joins again on 64 connections | 11 of 19,647 joins were accepted, and its shelves were rebuilt in 7 s. Three kinds of false address got the same error |
| two simulated storms of files of 2 to 13 MiB, with 15% of the hosts at a fifth or a tenth of the link | no honest host lost a shelf. Losing 5% of the hosts took 0.27 deadlines to heal. Losing 10% at once, with half as much again on each, **took 2.0** |

### Still not done
- If all keepers have such a link to only half of the hosts, those hosts' sound shelves are still moved as stalled: 26 in one run. `status` names the link.
  The keeper cannot tell this from a league of stallers without asking other hosts to test the same links.
- When all members lose etcd's large packets, `status` says that there is no quorum and not why. At 10 writes a second on all disks, it named the disk in only 4 reports of 36.
- A keeper that is no member does not leave a member that has fallen behind. It loses its session, and the others do its work. This was not run.
- A keeper that dies of a damaged database or a removed disk leaves the cause in its log alone, at best.

## The tests for each stall
| stall or rule | tests, less the prefix `Test` |
|---|---|
| a keeper's disk fills | `AKeeperWhoseDiskFailsGivesUpItsWorkAndTakesItBack` |
| a keeper keeps restarting | `AKeeperThatKeepsRestartingHoldsUpNoRepair` |
| etcd's quota | `AtTheQuotaOfEtcdLossesAreCountedAndTheQuotaIsBlamed` |
| tiny miscoded files | `MiscodedFilesHoldUpNoOtherFile` |
| a stray shelf, or a catalog that stays unsure | `AStrayShelfPutsInDoubtOnlyTheFileThatItShows`, `AnOpenGroupIsRepairedWhileALostCatalogWaitsForHosts` |
| a lost catalog, and few hosts heard | `ALostCatalogDeniesNoFileWhileItsHostsAreAway` |
| a false copy | `AFalseCopyDoesNotVouchForALostFile`, `VerifySeesThroughAFalseEntry` |
| abandoned offers | `GapsBetweenFilesAreNotCountedAsHeld`, `AnOperatorThatNeverSendsAFileCannotKeepOthersFromStoringIt` |
| many keys; one key; a join | `AHostCanKeepOnlyAFewPingsOpen`, `AHostCannotRewriteItsRecordWithoutEnd`, `AJoinTellsNothingOfWhatIsAtAnAddress` |
| a slow host among the last k | `ASlowHostKeepsTheShelfThatRebuildsAreReading` |
| `get --timeout` gives up early | `AReaderWithADeadlineWaitsForKeepersThatAreDownOrUnsure` |
| a volunteer's disk fills | `AShelfIsSealedOnADiskThatSomethingElseHasFilled` |
| keepers alone miss most hosts | `KeepersThatAloneMissMostHostsDeclareNoneGone` |
| a dead copy | `ADeadCopyIsRebuiltOnlyFromOneOfTheSameRoot` |
| moves that never end | `AHolderThatFailsToRepairALostFileIsNeitherAskedAgainNorCountedAsMoving` |
| no last proof | `StatHasALastProofThoughTheKeeperThatCheckedItHasRestarted` |
| the checker's fault behind seed 1955 | `Verdicts` |
| the ages, whatever the cause | `StatusWarnsOfOldProofsAndOldLossesThoughItsOnlyKeeperKeepsRestarting`, `WithoutAQuorumTheDashboardShowsTheAgesAndTheCauseComesFirst` |
| one operator holds up no other | `OneOperatorCannotTakeEveryTicket` |
| quotas count what lies on the hosts | `EmptyFilesUseUpAQuota`, `SlotsThatAreProvedAndNeverCommittedUseUpAQuota`, `TheTrashGivesWayOnlyAfterADayAndWhenThatHelps` |
| a link that carries heartbeats and no proofs | `AKeeperWhoseConnectionsStopAfterAFewPacketsMovesNoSoundShelf` |
| the only free host is out of reach | `StatusNamesAKeeperThatCannotReachTheOnlyFreeHost` |
| one broken member of etcd | `OneMemberWhoseLargePacketsAreDroppedStopsNoOtherMember` |
