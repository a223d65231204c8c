# B4: tests failed at random

Status: partly fixed. Effect: tests.

## How it showed
CI failed now and then with nothing wrong in the change. At f0f747d one of the keeper's tests failed once in 23 runs, tests on real etcd timed out under
the race detector on starved cores, and the drill's flood starved the drill's own readers. Running the tests many times on an overloaded machine found more.

## Cause and fix
| test | cause | fix |
|---|---|---|
| `make promises`, seed 4 | The flood shared a process with the readers, the ledger and the liars | The same flood runs in its own process ("promises: date faults from their effect, and run the flood in its own process") |
| `TestAKeeperThatIsCutOffAndHasNoHostsGivesUpItsGroups` | It was only likely that the stopped hosts held a shelf of that keeper | It picks them from that keeper's groups |
| `TestNewDamageBesideTheHoleOfALostFileIsALoss` | It demands a move. If the other three shelves had moved first, every free host kept a damaged slot of another index, and could take none | It adds a host |
| `TestTheRunbook` | It waited for `gone`, which every report has in `gone_share`, so `stat` raced the loss | It waits for a host that is gone, and then for the repair |
| `TestAFolderHasOneProcessWhateverBecomesOfItsData` | `RemoveAll` raced the running host's writes | It renames the folder |
| `TestAStrayShelfThatNoSuccessorCanTakeHoldsUpNoRepairAndCanBePurged`, under an earlier name | It took the holders from one `stat`, in which a slot was not held | Tests wait until every slot is held |
| `TestLoweringTheSpaceShedsJustEnough` | The product: [B111](b111-over-a-lowered-space.md) | See there |
| `TestAskStopsAtAnAnswer` | A starved handshake took over 750 ms, so a second keeper was asked | It runs on fake time |
| `TestAtTheQuotaOfEtcdLossesAreCountedAndTheQuotaIsBlamed` | A starved keeper lost its session, and at the quota gets no other: [B110](b110-no-new-session-at-the-quota.md) | It runs on fake time. The cure is still tested on real etcd |
| `TestFindNeverMissesAFileThatIsBeingIndexed` | Its reader loops for ever once its writer has failed. It hung in a run where other tests' writes timed out | The loop ends with the failure |
| `TestEveryShelfIsChallengedOnceAPeriodHoweverManyAHostHas` | It was committed before the fix that it tests | That fix |
| `TestAnExtraRebuildKeepsNoFirstOneAway` | Its helpers demanded the class of a first rebuild of every read, so it failed if the extra rebuild read before the test ended | They demand of each rebuild its own class |
| `TestWhatACurrentKeyInventsIsStruckOutAfterItsRemoval` | The product: [B344](b344-two-hosts-wait-for-each-other.md) | See there. It then passed 1,156 runs in a row, in a build that made more rings |
| `TestARestartLiftsTheAlarmThatEtcdRaisesAtItsQuota` | It ran on real time beside hundreds of tests on fake time. Under the race detector its keeper said three times that it was paused, and one move did not end in two minutes. Starvation is inferred from that log | The package's four swarm tests on real time run by themselves, with the same limits. So it passed 36 runs of 36 under the race detector |
| `TestAShelfWhoseStartIsOverwrittenIsRepairedWithNoHostToSpare` | It polled `status` for a loss that, since B205 was fixed, lasts for under a tenth of a second | It counts the deadline from the damage, and then has every slot proved |
| `quorum` and `catalog` | Real etcd with the shortest timers elects no leader, or commits too late, on starved cores | `make race` runs them after the other packages |

No limit, timing or seed was changed. A second model checked the changes to which of the keeper's tests run side by side: no assertion was touched, and `make race` still runs every test that it ran.

## Cost
`make race` takes about a minute longer.

## Tests
These runs were spread over five commits, on overloaded cores. Each failure is in the table above, and came before its fix.

| package | runs | failures |
|---|---|---|
| `keeper`, on fake time | 3 whole, and 12,710 of single tests: 26 for the median test, and at least 4 of each | 1 |
| `keeper`, in real time | 21 of each test, and 3 under the race detector | 0 |
| `e2e` | 26, and 20 more of the runbook's test | 3 |
| `catalog` | 8, and 3 under the race detector | 0 |
| `quorum` | 8 | 0 |
| `quorum`, under the race detector | 3 on four cores that `e2e` was also using, and 3 without it | 2, and 0 |
| `api` | 130 | 1 |
| `client`, `host`, `shelf`, `gather`, `judge` | 16, 14, 8, 6 and 29 | 0 |
| `drill/model` | 1 | 0 |
| each of the others | 7 to 113 | 0 |

Outside `keeper`, most of the newest tests also ran about 180 times each, with no failure. One run of `gather` under the race detector was given up after eight minutes, in which it had had 85 s of processor.

Seed 4 of `make promises` ran eight times with the flood apart, before the product's fixes, on two cores that other work was also using. Six kept every promise. Two broke `not-robbed`,
and one of those `kept` too, with the drill's own timers 1.1 and 1.7 s late. Both took seats from the slow host, and neither was traced. It passed at 3778bfe.

`TestAKeeperWithAnOldDiskCatchesUpFromTheShelves` once waited in vain for the wait for hosts to end, on a starved machine. It passed the 24 runs above, and 30 on fake time with random pauses.
The likely cause is a first store that took two tries, which can give the host that the test kills two seats. Keepers rightly wait for a host with k seats. On fake time the test then failed in that way eight times of eight, and never with one seat.
It now kills the holder with the fewest seats. The first failure's log was not kept.

`TestEachHostGetsOneNumber` was also seen to fail once under load, and did not fail here, nor in 151 later runs.
A copy that was frozen for 11 s in mid-call passed the catalog's limit of 10 s six times of six, which would fail the test. Once those calls were repeated, each host had one number. Whether that was the first failure is not known.

## The tests that were flaky at 779d6422, and since
| test | cause | runs at about da0ec6e5 |
|---|---|---|
| `drill promises`, 8 seeds of 20 | B1422, B1664 and B1665; the late repairs were put down to B1705 | [Seven of those eight pass](../runs-of-the-check.md#with-the-stories), on a busy machine |
| The rule `kept`, in the eighth | The judge: [B1665](b1665-kept-gives-a-false-alarm.md), whose first fix was incomplete | Its record passes now |
| The check's `revival` | The product: B869 | Its seed passes |
| The check's choice of the acknowledged try | Two tries must reach all n hosts, one be freed, and the other be short of a slot when the run ends ([B621](b621-the-check-judged-the-wrong-try.md)). To allow that would loosen a rule about loss, so it stays. CI does not run it | Not seen |
| `TestEachHostGetsOneNumber` | Not known for sure: see above. A conflict is tried again without limit, so by reading only a timeout or a lost session fails a call | 960 of 960, with 16 at once on one core |
| `TestAKeeperWithAnOldDiskCatchesUpFromTheShelves` | See above | 48 of 48, with six at once beside those |
| `TestAWaitBeginsAgainForALateTallyThoughTheSwarmHasGrownSince` | Its hosts could stop before their tally named every witness. b2ecd16f gave that time. Without that line the keeper never became sure in 3 runs of 150. No other failure was seen | 1,400 of 1,400 with it, and 320 of 320 at 87f042eb |
| `TestReadProbes`, changed in e517e259 | A read of random length. A second model found the change as strict: the host hangs sooner, and the same finding is demanded | 96 of 96 |
| `TestAFileThatWasStruckOutIsListedAgainFromTheTrash`, changed in b1dcb7b3 | A random draw of hosts. That is as strict too: each draw has one right answer, and the check that it may pass over is made again later | Not repeated |
| `go test -race` by hand | Go: [B56](b56-the-race-detector-crashes.md) | |

No test skips silently in CI: `.ci/run` lists each with its reason, and a test forbids any other way to skip.

## Repeating every test
After `TestRevocation` had failed CI, a model repeated every test for a share of processor time, with larger shares for the newer tests and the expected failures.
Each process had its own network namespace, and `GOMAXPROCS` of 2, 4 or 8.

| test | failed | cause | fix | then passed |
|---|---|---|---|---|
| `TestRevocation` | 32 of 3,000 | The keeper's random ID sorted before the test's fixed ones, so a third list rightly added nothing | It tries a key at each end of the order | 2,000 |
| `TestALeaderThatLeavesAMajoritysPingsUnansweredIsReplaced` | 13 of 288 | It silenced one port. A member whose call has failed tries etcd's peer port, where the leader went on answering, and so rightly stayed. A log of each ping showed the answers | It silences calls on both ports. Without `watchLeader` it still fails, four runs of four | 400 |
| `TestAReaderDoesNotWaitOnAStallerOnceThereAreOtherSources`, `TestAReaderThatRelocatesLosesNeitherLocation` | 6 of at most 345 | A read that loses its race has a round trip more. If it was dialling when the test ended, fake time stopped under it, and `synctest` panicked | `simtest` ends every test with one round trip, 0.4 ms | 300 each |
| `TestOnlyADownloadThatStandsStillIsBrokenOff`, `TestADownloadMayPauseWhileThereAreTurnsToSpare` | 3 of at most 4,023 | The same panic, while the HTTP server's `Shutdown` polled for a connection to close | They wait for the server, as the gateway's other tests did | 3,000 each |
| `TestOneMemberWhoseLargePacketsAreDroppedStopsNoOtherMember` | 2 of 68, on overloaded cores | In four cases no quorum formed, before any fault, and a fifth found no leader afterwards. Those runs used 30 and 49 s of processor, for a usual 3, or 16 under the race detector. It is only inferred that the 96 clients, which dial until there is a quorum, starved it | Its four cases run in turn | 30 |
| `TestEveryEncodedFieldHasANumber` | With no network and a new module cache | Its patterns were import paths, so `go` asked the module proxy for other modules' `go.mod` | It names folders | 1, with no network |

No limit, workload or seed was changed. `TestCapsHoldBothWaysAndAreCounted` fails if one process runs it twice, which CI does not do.
`TestEachHostGetsOneNumber` passed 1,660 more runs, so its one failure stays unexplained. The other causes that are only inferred above were not settled.

| what was repeated | tests | runs | of the median test |
|---|---|---|---|
| `keeper`, at 817f5396 | 725 | 10,432 | 6 |
| `e2e` | 86 | 578 | 1 |
| the `s3` modules | 15 | 7,330 | 4 |
| all other packages | 1,709 | 1,860,000 | 349 |
| the tests that changed soon after that commit | 60 | 26,750 | 377 |
| `keeper` and `gather` again, after the change to `simtest` | 843 | 8,191 | |
| all but `keeper`, `e2e`, `s3/clients` and the drills, under the race detector | 1,662 | 14,167 | 1 |

Tests ran alone, and those of `e2e` in fours, so this could not show one test disturbing another.

## Known issue
The tests that use real etcd or real processes can still time out on a machine that is starved of processor time, above all under the race detector. Run CI on an
otherwise idle machine. Most tests on fake time draw their keys at random, so a slow one that fails in under one run of twenty may not have been found.
