# The last check

A model that wrote none of the fixes made these runs as the last of them landed. No failed run was repeated.
[Earlier runs](runs-of-the-check.md) have their own page, and each bug has an entry in [the index](bugs/README.md).

**No judge found a lost file, wrong bytes or a false `not_found`. But the check is incomplete, and most seeds of the drill failed on an overloaded machine.**

| | planned | ended | result |
|---|---|---|---|
| scenarios of `make check` | 46, and 4 again after later fixes | 50 | 48 kept. `names` was incomplete both times, by a new bug, [B2640](bugs/b2640-ls-with-no-keeper-is-slow.md) |
| upgrades under load | 3 | 3 | All kept |
| reproductions of the bugs of 779d6422 | 62 | 62 | 57 hold, 0 show their bug, and 5 broke before they could tell |
| fresh seeds of the drill | 20 | 8 | 2 kept, and 6 broke promises of time or took a slow host's seats |
| fresh seeds of the simulator | 1,000 | 101 | 100 passed. In one `status` missed a loss, by a new bug, [B2641](bugs/b2641-status-forgets-an-unlisted-file.md) |

## The runs
The machine was a virtual one with 32 cores. Whenever all were busy, the hypervisor took about a quarter of its time. That excuses nothing.

### The black-box check
These are the scenarios and seeds of `check/all bin/holdfast 180001`, and three upgrades: from 0f04413 under `msr` (180047) and `rs` (180048), and node by node from 779d6422 (180049).
Six ran at once on twelve cores. The last fixes landed meanwhile, so most ran without some of them.

| commit | seeds |
|---|---|
| ee82cc12 | 180001 to 180026, 180047 to 180049 |
| aad2d3af | 180027 to 180037 |
| e2e3c82a | 180038 to 180046, 180050 to 180053 |

| scenario | seed | calls | verdict | excuses used |
|---|---|---|---|---|
| `calm` | 180001 | 1765 | kept |  |
| `one-loss` | 180002 | 1633 | kept |  |
| `mixed` | 180003 | 3685 | kept |  |
| `hosts` | 180004 | 3184 | kept |  |
| `keepers` | 180005 | 3333 | kept |  |
| `bad-keeper` | 180006 | 3127 | kept |  |
| `storm` | 180007 | 3780 | kept |  |
| `exodus` | 180008 | 2683 | kept |  |
| `catalog-away` | 180009 | 3181 | kept | 393 `no-room` (P4) |
| `catalog-flood` | 180010 | 3475 | kept |  |
| `catalog-twice` | 180011 | 2708 | kept |  |
| `denial` | 180012 | 2635 | kept |  |
| `stallers` | 180013 | 3332 | kept |  |
| `rollback` | 180014 | 2725 | kept |  |
| `tight` | 180015 | 3248 | kept |  |
| `brink` | 180016 | 3605 | kept |  |
| `rot` | 180017 | 1141 | kept |  |
| `quiet` | 180018 | 1744 | kept |  |
| `replace-member` | 180019 | 2587 | kept |  |
| `restore` | 180020 | 4597 | kept |  |
| `leave` | 180021 | 2358 | kept |  |
| `recode` | 180022 | 2080 | kept |  |
| `rebuild-hit` | 180023 | 3204 | kept |  |
| `slow-links` | 180024 | 2744 | kept |  |
| `laggards` | 180025 | 2891 | kept |  |
| `thin-reader` | 180026 | 1154 | kept | 744 `no-room` (P4) |
| `revival` | 180027 | 2227 | kept | 1 `destroyed` (P11), 1 `destroyed` (P48) |
| `race` | 180028 | 2228 | kept |  |
| `names` | 180029 | 1712 | **INCOMPLETE** |  |
| `parts` | 180030 | 632 | kept |  |
| `objects` | 180031 | 1732 | kept |  |
| `budgets` | 180032 | 1765 | kept |  |
| `closed-network` | 180033 | 3202 | kept |  |
| `open-network` | 180034 | 2192 | kept |  |
| `lone-keeper` | 180035 | 248 | kept |  |
| `rewrites` | 180036 | 858 | kept |  |
| `folders` | 180037 | 232 | kept |  |
| `brief-rollback` | 180038 | 35 | kept |  |
| `emptied-hosts` | 180039 | 55 | kept |  |
| `two-catalogs` | 180040 | 292 | kept |  |
| `resumed-twice` | 180041 | 8 | kept |  |
| `member-count` | 180042 | 428 | kept |  |
| `old-folder` | 180043 | 316 | kept |  |
| `revocations` | 180044 | 27 | kept |  |
| `wider-code` | 180045 | 168 | kept |  |
| `missing-disk` | 180046 | 10 | kept |  |
| `upgrade` | 180047 | 1151 | kept |  |
| `upgrade` | 180048 | 1111 | kept |  |
| `rolling-upgrade` | 180049 | 2072 | kept |  |
| `names` | 180050 | 2499 | **INCOMPLETE** |  |
| `rewrites` | 180051 | 1037 | kept |  |
| `folders` | 180052 | 259 | kept |  |
| `resumed-twice` | 180053 | 8 | kept |  |

Neither run of `names` broke a rule. But no `ls` ended in its five seconds while no keeper ran, so P101 was not judged ([B2640](bugs/b2640-ls-with-no-keeper-is-slow.md)).

### The drill
`drill promises --hosts 32 --k 4 --n 12` ran on aad2d3af, four seeds at once, each on four cores of its own. Those were meant to be idle, but the other runs filled the machine, and the hypervisor took about 27% of it.
So seeds 181009 to 181020 were not begun then. The deadline is 30 s, the grace is 5 s, and `progress` needs 1,000 stores.

| seed | stores | slowest repair | its timers' worst delay | verdict |
|---|---|---|---|---|
| 181001 | 782 | 35.3s | 1.845s | **readable, repaired, not-robbed, liars-caught, not-blocked, progress** |
| 181002 | 1037 | 1m8.8s | 1.43s | **readable, repaired, liars-caught, bounded, progress** |
| 181003 | 811 | 16.6s | 1.925s | **progress** |
| 181004 | 1255 | 21.9s | 3.258s | kept |
| 181005 | 927 | 19.3s | 1.142s | **readable, not-robbed, bounded, progress** |
| 181006 | 767 | 23.2s | 952ms | **not-blocked, progress** |
| 181007 | 1065 | 43s | 899ms | **repaired, liars-caught** |
| 181008 | 1166 | 22.4s | 1.94s | kept |

- **`readable`:** 162 reads in 181001, 89 in 181002 and 35 in 181005 were owed and failed. In the first two, nearly all that ran out of time began in the flood or just after it, and none went through the gateway.
  They were of the drill's own clients, which share a process with the flood. That is the pattern of [B1426](bugs/b1426-reads-hang-among-slow-and-lossy-hosts.md).
- **`not-robbed`:** all 17 seats in 181001, and all 5 in 181005, were of the one host whose answers the drill delays, as in B1426. In 181001 a keeper blamed it for a stall and a failed read 14 s after that delay had ended, and a keeper lacked a quorum in that second.
  Why so late was not traced. In 181005 the keepers' logs show no offence of that host.
- **`repaired` and `liars-caught`:** in 181001, 181002 and 181007, most of the late slots that the verdicts name were on a liar that stalled or trickled. Not traced further. [B1705](bugs/b1705-admission-ignores-processors.md) and [B171](bugs/b171-late-answers-put-off-challenges.md) may explain them.
- **`not-blocked`:** three tries to store a file all timed out, once in 181001 and twice in 181006.
- **`bounded`:** no proof was seen for 7.9 s of a flood in 181002, and 6.0 s in 181005.
- **`progress`:** there were too few stores, or under nine tenths of the last deadline's were acknowledged.

That want of processor caused these is inferred, and was not shown.

### The reproductions
These scripts showed the bugs of 779d6422 on real processes, and are not in this repository. They ran on e2e3c82a, five at once. One that breaks shows nothing either way. All that ended hold, except these:

| script | result | why |
|---|---|---|
| `get_name_downloads_a_hundred_times_its_size` | broke | Storing its files took 327 s, and the script allows 280 s in all |
| `host_takes_far_more_than_its_traffic_budget` | broke | After the hosts had been restarted, `host status` showed one as not running. Not traced |
| `one_full_host_stops_all_stores` | broke | Its hosts did not join. It was already known to break |
| `overrule_forgets_a_code` | broke | Its `end-wait` failed in the set-up. It was already known to break |
| `resumed_name_goes_unavailable_at_next_restart` | broke | `status` never advised `end-wait --yes`, which its set-up needs. It was already known to break |

### The simulator
Seeds 182001 to 183000 were begun on aad2d3af at idle priority. The other runs starved them, and they were stopped when time ran out. These passed: 182001 to 182034, 182036 to 182060, 182062 to 182075, 182077 to 182091, 182093, 182095 to 182096, 182099, 182101 to 182104, 182108, 182110 to 182111, 182114. Seed 182035 **broke** `counted` and `warned` ([B2641](bugs/b2641-status-forgets-an-unlisted-file.md)). No other ended.
That is too few to say how often a fresh seed fails.

### CI
`.ci/run` ran on ee82cc12 beside the first scenarios, with a load of about 235, and was stopped after 28 minutes. `test`, `clients`, `race-s3` and `race-etcd` had passed, `promises` had **failed**, and the other stages were unfinished.
Seed 3 broke `repaired` (62 s), `liars-caught` and `progress`, and seed 4 broke `repaired`, `bounded` and `progress`. The drill's timers were up to 1.8 s late. Neither was traced.

## The promises
The numbers are those of [the frozen list](../check/PROMISES.md). Each of P1 to P333 is in one of the next five sections, under the strongest check that it had.
*Held* means that these runs saw no violation. Most checks try only a part of their promise, and [open bugs](#what-open-bugs-break) break many that held here.

### Judged by these runs
| promises | judged by | result |
|---|---|---|
| P1, P2, P5, P6, P9 to P12, P14 to P19, P21, P22, P24, P29, P30, P34, P35, P42, P43, P48, P49, P52, P53, P78 | The check's main judge, and for many the drill's rules too. P6 and P12 only at a small size, P53 in one case, and P78 in six | Held |
| P3 | The same | Held in the check. **Broken** in three seeds of the drill (`readable`) |
| P4, P25 | The same | Held in the check, with the excuses above. **Broken** in three seeds (`repaired`): slots came back late, and `stat` named a lost holder for too long |
| P46, P47 | The same | Held in the check and the drill. **Broken** in one seed of the simulator |
| P8, P33 | The same | Held in the check. **Broken** in two seeds (`not-robbed`) |
| P7, P13 | The same, at a small size | Held in the check. Proofs **paused** in two seeds (`bounded`) |
| P27, P63 | One case in the check, and the drill's `not-blocked` | Held in the check. **Broken** in two seeds, by timeouts |
| P28 | The main judge, and the drill's `progress` | Held in the check. **Broken** in five seeds |
| P55, P56, P267 | The drill's `liars-caught` | **Late** in three seeds |
| P20, P23, P45, P62, P75, P81 to P84, P86 to P92, P94 to P96, P99, P114, P164, P169, P172, P174, P187, P195, P262, P295 to P298 | The check's other judges, its stories and its upgrades. CI has the real tools of P195 | Held |
| P101 | The scenario `names` | **Not shown**, as `ls` ran out of time. With more time it exited 0 and warned |
| P36 to P38, P50, P76, P97, P259, P268, P274 | The check, only by their effects on P3, P4, P9, P16 and P86 | Held |
| P26, P31, P44, P69, P85 | The rules of the drill and the simulator | Held |
| P51, P67, P117, P168, P234, P305 | Only the reproductions, each of one old case | Held |

### Covered only by tests in CI
These runs did not judge them, though the few seeds of the simulator may have touched some. A model matched tests to promises by their names and by searching them, and did not check that they try every clause. A file or folder stands for its tests.
Some of those are expected failures, which pass while their bug shows.

| promises | tests |
|---|---|
| P32 | `TestAShelfsLifeWithPowerLostAfterEachConfirmation` |
| P39 | `TestGroupsNearKGoFirstThenTheOldestLoss` |
| P40 | `TestTheScrubFindsOneRottenByteOnEveryShelf` |
| P41 | `TestACopyOfTheKeeperThatIsStartedElsewhereLosesNoFile` |
| P54, P271 | `TestASwarmThatCouldNotHealInTimeRefusesStoresAndSaysSo`, `TestStoresThatComeAtOnceLeaveRoomForRepairs` |
| P57 | `TestAShelfMovesPastALiarWhoIsReported` |
| P58 | `internal/keeper/tests/repair/slow_rebuilders_test.go` |
| P59 | `TestAStrangersClaimsHoldUpNoRepair`, `TestStrangersCannotHoldUpARecovery` |
| P60 | `TestTheWordOfManyKeysCostsAnHonestHostNothing` |
| P61, P285 | `internal/keeper/tests/proofs/bans_test.go`, `internal/keeper/tests/status/losses_test.go` |
| P64 | `TestMiscodedSlotsAreWrittenOffAndCounted` |
| P65 | `internal/keeper/tests/store/drawing_hosts_test.go`, `internal/keeper/tests/store/senders_turns_test.go` |
| P66 | `TestNoOrderOrUploadHarmsAProvedSlot` |
| P68 | `internal/keeper/members/join_test.go` |
| P70 | `TestAKeepersWordAloneAcknowledgesNothing` |
| P71 | `TestEveryFileComesBackAfterAStolenKeySendsItToTheTrash` |
| P72 | `TestARemovedKeepersKeyIsRefusedEverywhere` |
| P73, P284 | `TestOnlyAFreshOrderOfTheAdminsBringsBackTheTrash`, `TestAPurgeNeedsTheNetworksKeyAndFreesOnlyWhatItNames` |
| P77 | `TestBytesAreThoseOfTheSpecification` |
| P79 | `.ci/run` |
| P93, P254 | `TestNoneOfThreeInvitationsHoldsMoreThanAFileCanSpare`, `TestTwoTinyInvitationsStopNoRepair` |
| P98, P181 | `TestOnlyTheOwnerWritesToAName`, `TestTheNetworksKeyPassesNamesToANewKey` |
| P100, P165, P170, P176, P177 | `e2e/names_test.go` |
| P102, P232 | `TestANodeWhoseFolderGoesWritesNothingAndExits` |
| P103, P129 | `TestAListAsPeopleSaveItIsReadRightlyOrRefusedWithTheCause`, `TestConfigsAndInvitationsAsPeopleSaveThemGiveTheSameNetwork` |
| P104 | `TestWarningsComeFirstAndNoPageShowsAHostsAddress` |
| P105, P125 to P127, P147 to P150 | `e2e/testdata/files.txtar`, `e2e/testdata/usage.txtar` |
| P106, P265 | `TestTheReadme`, `e2e/dev_test.go` |
| P108 | `internal/keeper/tests/keys/keepers_own_hosts_test.go` |
| P110 | `TestDuplicatesInABatchAreStoredOnlyIfTheyAreProved` |
| P111 | `TestAStoreThatBreaksOffIsNoFileAndIsResumed` |
| P112, P113 | `TestRemoveTakesOnlyWhatIsSafe`, `TestAnotherUsersWritersCannotBeRuledOut` |
| P115, P116 | `TestAStoreRefusesASpellingByWhichItWouldNotKnowItsList`, `TestALinkInAFolderIsAFailure` |
| P118, P198 | `TestTooFewHostsIsBusy`, `TestAReaderWithADeadlineWaitsForKeepersThatAreDownOrUnsure` |
| P119, P120, P201 | `TestFilesInPartsThroughTheCommandsAndTheGateway`, `TestAStreamIsBegunEarlyOnlyWhileItIsFastAndAsLongAsExpected` |
| P121 | `TestAFileInPartsThatIsOverTheQuotaUsesNoneOfIt` |
| P123 | `TestAHostThatHasJustGoneSilentStallsNoStoreAndLosesNoSeat`, `client/dropped_test.go` |
| P124 | `TestGuestsThatNoKeeperCanCatchSpoilOnlyAClientsFirstTries` |
| P128 | `TestOnlyOneOfTwoPathsToAFileIsRestored` |
| P130, P205 | `TestRanges`, `TestOneFileIsTriedUntilTheDeadlineAndNoByteComesTwice` |
| P131, P207 | `TestSavingALargeFileGoesOnFromWhereItStopped`, `TestASaveFetchesOnlyWhatTheFileLacks` |
| P132 | `TestARestoreTriesAgainUntilItsDeadline` |
| P133 to P135, P247 | `TestFilesAreReadWithEveryKeeperGone` |
| P136, P239 | `internal/keeper/tests/trash/reading_and_keeping_test.go`, `TestAnOldShelfIsDroppedOnceItsSuccessorHasTheSeat` |
| P137 | `TestACallGoesThroughTheProxyThatTheRuleNames` |
| P139, P140 | `TestAFileWithASilentHostIsNotWhole`, `TestStatCallsAFileUnavailableOnlyIfItCannotReadIt` |
| P141 | `TestAFileThatHasKSlotsAgainIsRebuiltThoughAnotherOfItsGroupStaysLost` |
| P142, P143 | `TestAPartsIDIsTakenByStatAndRefusedByGet`, `internal/keeper/tests/reads/false_roots_test.go` |
| P144, P146, P208 | `client/verify_test.go` |
| P145 | `TestAFileThatHasRottedUnseenIsStoredAgainAndDoesNotVerify` |
| P151 | `TestTheExitCodeIsThatOfTheWorstFailure` |
| P152, P210, P290 | `TestAMissAfterALossHasItsOwnCauseAndIsNotRetried` |
| P153, P287 | `TestStatusShowsVersionsAndWhoIsTooOld`, `TestStatusSaysWhenTheSwarmWillBeFull` |
| P154 to P156, P158 to P163 | `internal/app/gateway` |
| P166 | `TestClientsOutliveMostOfAGroup` |
| P171 | `TestNamesThatAreMadeAtOnceStayWithinTheLimit` |
| P173 | `TestTheLatestVersionNeedsNoKeeperOnceAllItsHostsHaveBeenReplaced` |
| P175 | `internal/keeper/tests/names/repeated_puts_test.go` |
| P178 to P180 | `internal/keeper/tests/names/lost_catalog_test.go`, `internal/keeper/tests/names/pinned_versions_test.go` |
| P182, P183, P185, P186, P188 to P193 | `s3/cmd/holdfast-s3` |
| P197, P200 | `client/put_test.go` |
| P199 | `TestAStoreThatHostsKeepSpoilingLeavesFewCopies` |
| P203, P204 | `TestEveryDuplicateOfABatchIsReadBack`, `TestAKilledStoreSendsOnlyWhatWasUnsentOrInFlight` |
| P206 | `client/false_test.go` |
| P209 | `TestAKeeperWithoutAQuorumSaysWhatItKnows` |
| P211 to P215 | `internal/keeper/tests/names/versions_test.go`, `internal/keeper/tests/names/apply_test.go` |
| P217 | `TestRateHoldsStoresBack`, `TestHostsAreAskedOnlyIfTheKeepersMayNotKnowAll` |
| P218, P221, P233, P235 | `TestTheVolunteersGuide`, `TestWhatTheOwnerIsTold`, `TestLeaving`, `TestAFileOutlivesAllItsFirstHosts` |
| P219, P220, P252, P253, P255 to P257 | `e2e/invitations_test.go`, `internal/keeper/tests/members/invitations_test.go` |
| P222, P224 | `TestAHostThatWasGoneIsGoodAgainThoughItHasShortSilences`, `TestADismissalEndsAfterADayThoughTheHostStillHasItsSeats` |
| P223 | `TestAHostIsWarnedTwiceBeforeItIsBanned` |
| P225, P269 | `internal/host/link`, `TestB1130ProofsGoAheadOfRebuildersAtTheDisk` |
| P226, P288 | `TestOutagesStopStoresWithAWarningWhileALossCanStillBeRepaired` |
| P227 | `internal/host/nat` |
| P228, P291 | `TestAHostThatCannotBeCalledIsToldWhatToDo` |
| P229, P230 | `TestAHostFollowsItsAddressAndSaysWhenItIsCutOff`, `TestASeatNeedsIPv4` |
| P231 | `TestANetworkOfTheSecondFormatGoesOnWorking`, `TestACopyThatFilledTheHolesIsMadeSparseAgain` |
| P236 | `TestAKilledHostOfACountIsStartedAgain` |
| P238 | `TestAHostAtTheTargetScrubsDailyAndAnyHostWeekly` |
| P240 to P243 | `e2e/testdata/init.txtar`, `TestANetworkMadeByHand` |
| P245, P246, P278 | `internal/keeper/tests/recovery/not_found_test.go` |
| P248 to P250 | `TestQuotasAndRevocation`, `TestRevokedHostsAreRebuiltFrom` |
| P251 | `TestARemovedKeyMayBeRevokedOnlyOnceItsShelvesAreSignedAgain` |
| P258 | `internal/keeper/tests/long/seniority_test.go`, `internal/keeper/tests/long/seniority_norace_test.go` |
| P260, P266 | `TestTheTargetUnderEachCode`, `TestTheMostBytesAreWhereAdmissionEnds` |
| P261 | `TestAnIdleFrontOrGatewayLearnsOfAnAddedKeeper` |
| P263, P264 | `TestAnyLaterCommandFinishesAChangeOfKeepersThatWasCutOff`, `TestAnOldCopyOfTheFolderUndoesNoRemovalUnlessItOverrules` |
| P273 | `TestAGroupIsSpreadOutOnceTheSwarmHasMoreMachines` |
| P275, P276 | `TestAShelfIsRebuiltHoweverTheKeepersAreSplit`, `internal/keeper/tests/keepers/full_catalog_test.go`, `internal/keeper/tests/keepers/restarts_test.go`, `internal/keeper/tests/status/losses_test.go`, `internal/keeper/tests/status/keepers_test.go`, `internal/keeper/tests/realtime/etcd_test.go`, `internal/keeper/tests/keepers/failing_disks_test.go`, `internal/keeper/tests/members/returning_test.go` |
| P277, P279 to P281 | `TestAFlippedBitInEtcdsDatabaseLosesNoFile`, `internal/keeper/tests/recovery/end_wait_test.go` |
| P282, P283 | `e2e/purge_test.go`, `internal/keeper/tests/keys/striking_out_test.go` |
| P286, P289 | `internal/keeper/tests/status/keepers_test.go`, `TestEveryKeeperCountsAProvedSlotThatNoListNames` |
| P292 to P294 | `TestEveryRoleSaysWhetherItIsReady`, `internal/app/metrics` |
| P299 | `TestWhatDecodes`, `TestASlotOfAnUnknownVersionOutlivesAFailedRebuild` |
| P303 | `TestTheKeepersGuide` |
| P307 | `TestTheTestsAndTheJournalAgreeOnWhatIsOpen` |

### Tried only by testers
None, as far as their reports say: each promise that they name also has a run or a test. But they broke several in ways that no run above tries.
They were models, and used real processes of somewhat earlier commits. Their runs were not repeated for this page.

One recorded 17,342 requests under faults, in six runs on 817f5396, and judged them with two checkers.

| promises | result |
|---|---|
| P1 to P6, P8 to P12, P14 to P16, P18, P19, P21, P22, P25, P27 to P30, P32 to P35, P45, P49, P52, P62, P81 to P84, P87 to P91, P94, P95, P101, P174 | Held |
| P100, P104, P123, P140, P151, P286 | Held. Otherwise only CI covers these |
| P13 | Broken once in 15,451: 51 s between proofs, in a period of 40 s, while keepers were cut off. Not traced |
| P17 | Broken 6 times in 218: an unknown ID was `unavailable` while `status` was sure. Not traced |
| P24, P147 | Broken twice: `verify` called a readable file unreadable, just after a lost catalog ([B2572](bugs/b2572-verify-takes-unheard-hosts-for-lost-slots.md)) |
| P26 | Broken twice in 283: a second copy, after an old or lost catalog. Not traced |
| P48 | Broken in four runs: a stolen key was suspected in two, and two ended with files in no packing list, perhaps by [B581](bugs/b581-a-failed-store-after-a-lost-catalog.md) |

Others aimed at single promises. They broke P8, P10, P11, P15, P17, P26, P27, P78, P90, P93, P117, P125, P159, P163, P169, P175, P180 to P182, P195, P223, P261, P262, P264 and P286.
Some of those finds have been fixed, and the rest are among the open bugs below.

### Checked by nothing
No run judged these, and no test of them was found.

| promises | what they are |
|---|---|
| P80, P122, P237, P270, P309 to P314 | Figures of speed, size, memory and traffic. They were measured by hand on earlier commits, and not again |
| P318, P320, P322, P330, P331, P333 | The target's scale and churn |
| P74 | Wrong clocks in a whole network. Tests try single cases, and the drill only misdates a host's files |
| P107, P109, P244, P301 | Matters of design: no file passes a keeper, no call deletes, which ports suffice, and the odds of a fingerprint |
| P138, P157, P167, P184, P194 | `--source` on every call, the default addresses, that `openapi.yaml` is true, what S3's credentials reveal, and S3 keys with `..` |
| P196, P202, P216 | In the Go package: that `Open` makes no call, the limit on temporary files, and `Secret` |
| P272 | A loss that the links cannot heal in time |
| P300 | Reading a file from bare shelves, with a second reader |
| P302, P304 | `make dist`, and running the systemd units. Tests only read the units. Nothing runs on Windows or macOS |
| P306, P308 | That every example and flag in `--help` works, and that no promise is weakened |

### Those that repeat others
| promises | stand or fall with |
|---|---|
| P315 to P317 | P9, P10 and P11, in that order |
| P319 | P92. By default two thirds of a file lie on invited hosts, so it does not hold as the brief words it |
| P321 | P12 and P75 |
| P323, P324 | P40, P55 and P97 |
| P325 to P329 | P1 to P5, in that order, without their scopes |
| P332 | P8 |

### What open bugs break
These promises do not hold in full, whatever the runs say. Where an entry names no promise, a model chose the nearest from its title.
The [limits](../docs/guarantees.md#limits) narrow some more.

| promises | open or partly fixed |
|---|---|
| P2 | B1426 |
| P3 | B25, B767, B895, B1426, B1692 |
| P4 | B18, B51, B89, B250, B490, B860, B1565, B1705, B1985, B2131, B2261 |
| P5 | B1705 |
| P6 | B1705, B1713 |
| P8 | B1426, B2591 |
| P9 | B1984, B2021 |
| P10, P17 | B2071, B2072 |
| P12, P85 | B840 |
| P13 | B39, B171 |
| P15 | B696, B2492 |
| P18 | B722 |
| P25 | B18, B2133 |
| P26 | B42, B1522, B1663, B1920, B2610 |
| P29 | B2460 |
| P30 | B1672 |
| P33 | B1425, B1621, B1670, B2051, B2462 |
| P40 | B18 |
| P44 | B581 |
| P46, P289 | B2641 |
| P47 | B175, B2641 |
| P48 | B581, B2571 |
| P50 | B2434 |
| P52, P80 | B1704 |
| P54 | B1985, B2221 |
| P55 | B18, B171 |
| P56 | B172 |
| P58 | B860 |
| P59 | B731 |
| P62 | B1601, B1714 |
| P68 | B1715 |
| P74 | B175, B2130, B2133, B2251 |
| P75 | B224, B1669 |
| P76 | B2303 |
| P78 | B381, B581, B2432 |
| P81 | B895 |
| P89, P98 | B902 |
| P92 | B825 |
| P93 | B1717, B2590 |
| P96 | B2251 |
| P101 | B2640 |
| P110 | B1522 |
| P111 | B2260, B2282, B2283, B2286 |
| P117 | B2611 |
| P121 | B2283 |
| P125 | B2285 |
| P159, P163 | B2400 |
| P169 | B2492 |
| P175 | B1522, B2610 |
| P180 | B2615, B2616 |
| P182 | B2491 |
| P187 | B2008 |
| P190 | B935 |
| P195 | B2021 |
| P233 | B2308 |
| P234 | B2305 |
| P258 | B2130 |
| P261 | B2430 |
| P262 | B2300 |
| P264 | B2432 |
| P271 | B2253 |
| P286 | B2433 |
| P312 | B1702 |
| P317 | B2613 |
