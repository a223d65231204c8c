# Taking back excuses

Several changes had loosened a judge or lightened a load, most after a failing run. [A second model has checked](#the-second-check) what replaces them.

| commit | now |
|---|---|
| 6afb9407, bcf30761, 10a67abb, c5a5c0aa, 116d502f | Undone |
| 4c11de6e | Undone: the hosts stay dead. Files are read straight after that too. Both scenarios were kept on seed 1 at 89ad9cf9 |
| 2ed4523c | Undone, except that a refusal is excused if too few invited hosts were fit throughout it |
| d620e9ff | A loss gets no new date. A resume may still be `busy` with too few hosts |
| 04982e32 | The power cut aims at the file's fullest copy, and is not left out for a second one |
| 05d871ee | A store over quota after a lost catalog is a violation, marked B1601. Its `kept` half is unchanged |
| 0f506bc1 | Unchanged |

B1601 is open. It is a race in seed 4, so `make promises` gives `--known B1601`, which prints it and fails no seed.
CI's simulator seeds passed once under these judges.

## The tests that the witnesses had loosened
A dozen tests of `keeper` stop most hosts and then store, which [B1582](bugs/b1582-stores-wait-once-most-witnesses-are-gone.md) refuses. They had been given an `end-wait`, or stopped the hosts in turn.
The first ends every other wait too, and the second lets repair keep up, so both hid part of what was tested. Put back word for word, 12 of 13 failed, each for want of witnesses.

| tests | now |
|---|---|
| Those of copies, tallies, rollbacks, names, the roster, the seat's clock and a keeper with no hosts | The hosts stop at once, with no word from the admin, as at 779d6422. Seven hosts with no room for a shelf are most of the witnesses (`addWitnesses`). Where nobody may know of a write, their disks go back |
| Three that had stopped demanding `sure` | They demand it again, with such witnesses |
| The test of spoiled stores | It stops the 17 youngest hosts, where it stopped any 17 |
| The test of IPv6 | It never starts the IPv4 hosts that it used to stop first |
| `TestCopiesThatMakeUpAFileTogetherAreNotStruckOut` | Its `end-wait` no longer loses the catalog, so it demands `not_found` |
| `TestNewHostsReplaceOlderOnesThatAreGoneWithoutTheAdmin` | Its old form is B1582 itself. That is now an expected failure, beside the form in which hosts go in turn |

The new witnesses first stopped every store. With seven more machines, keepers rightly refuse to put all four slots on the one that the other hosts shared. So each of those has a machine too.

## The second check
A model that changed no judge read the changes from 779d6422 to 87f042eb: all those to the drill, `check`, `.ci` and the Makefile, and each changed assertion or set-up of an existing test.
A verdict comes from reading, unless it says *ran*. The changes that are not named here are at least as strict as before.

### Looser than before
| change | what it no longer catches |
|---|---|
| 53c86b8e and 2ba345d3, the witnesses | A dozen tests stored a file just after most hosts had stopped, and failed with this fix. They now run `end-wait` first, or stop the hosts in turn. What they had shown of P28 is broken, and is the open bug B1582 |
| `TestALossAgesWhileNoHostAnswersAndTheKeeperKeepsRestarting` | B1561's expected failure now waits a move longer than the deadline. Take that back when it becomes an assertion |
| `testDates` of the S3 front | The write that a proxy holds back was a few bytes, and is now 1 MiB. A small one is no longer dated from its sender's start |
| `TestUnchangedFilesAreNotSentAgainForOneAbsentHost` | It was an assertion, and is an expected failure, since B1522 was reopened |

The last three are tests that were added since 779d6422. [The third check](#the-third-check) says what became of all four.

### Looser, and since mended
| change | what it had stopped catching |
|---|---|
| Undoing 4c11de6e | That commit had also read every file before any repair |
| c216a2a4, `TestStoresUnderWayCountAgainstWhatTheSwarmCouldHeal` | *Ran:* it passed with all 23 of a second operator's stores refused. The two operators now finish in turn |
| e6bf384f, `withhold` | Liars that do not vouch for each other |
| e996f570, routine probes in a storm | A flood of probes. A keeper that has just started may still make two where it made one, as its regular turn can come too |
| 53c86b8e, `awaitComplete` | A `status` that is never `sure`, in 25 tests. *Ran:* only one of them needed the change |

### Accepted
| change | why |
|---|---|
| 0f506bc1 | Before it, the judge passed over every move to an older shelf. It now follows such a move under the conditions that already excused a move to a newer one, so that the next move is judged against the true holder |
| The `kept` half of 05d871ee | The old rule was wrong: it called a dead host the holder of a seat that it had lost. The excuse needs a running successor that had the slot for a grace, and lasts one period, within which no keeper need know of the erasure. The rule that another host has the dropped slot is untouched |
| a03fcecb, `record.Unreached` | Only the new fault `keeper-blind-hours` earns this excuse, and no seed draws it. What it excuses is B1621 |
| `--known B1601` | It passes the runs that 05d871ee passed, but now prints them |
| `Not reproduced.` | Such an entry needs no expected failure. It is still listed among the known issues |
| eeebfb77, the slow source | The set-up waits for one move where it waited for two. The test still demands that a proof was held up for a grace |
| fbad99ac, `TestAShelfIsNotCopiedAtTheCostOfTheTrashOrItself` | It demands success where it demanded `ErrFull`, with the same checks of the trash and the space |
| 17c29913, the backlog | The unit changed, and the figure is still exact |
| 566649c5 | B1132's expected failure compared two constants. Its replacement tests a socket, so only a new storm can show that the delay has gone |
| `RCLONE_S3_ACL` in `s3/clients` | rclone asks for `private` by default, which is now refused (B1417). The changelog has that step |
| 53c86b8e, the tests of two catalogs | They count witnesses where they counted seats. Two now demand that a store is refused, where they demanded that its file was not denied. `rollBackBriefly` also takes back the hosts' marks, which is harder |
| A Complete that is repeated after a later PUT | It now succeeds where it got 409. Its first try took no effect, so it is a new write |
| `TestTheProgramUsesOnlyThePublicPackage` | It allows two shared packages, and holds those to the same rule |

The checking model itself changed the set-up of `TestAKeeperWithAnOldDiskCatchesUpFromTheShelves` ([B4](bugs/b04-tests-that-failed-at-random.md)), and had `.ci/run` list skipped tests.

### The seeds that had led to the excuses
*Ran,* once each at c216a2a4.

| seeds | result |
|---|---|
| 1060, 20411, 22049, 50693 | They pass with no excuse |
| 40667, 51688, 24152 | They break `remembered` or `names` after every machine has gone back to a backup: [B55](bugs/b55-the-admins-word.md) |
| 24120, 50588 | They break `readable` while a lost catalog is full: [B1660](bugs/b1660-a-lost-catalog-that-is-full.md) |

The seven saved plans that had been deleted by then each passed under schedules 0, 1 and 2.

## The third check
A model that wrote none of them checked what the second check had left, and the tests that changed from 87f042eb to 2cf897c2.

| change | as strict? |
|---|---|
| `testDates` | **No.** *Ran:* the small write, put back, is dated too late. It is the expected failure of [B2021](bugs/b2021-a-small-write-behind-a-proxy-is-dated-late.md) |
| 2cf897c2, the second `end-wait` in `returnWithBadTrash` | **No,** since it ends any second wait, on the keeper's own word. *Ran:* 3 of 56 runs had one. In the one that was traced a returning host showed a later mark of the lost catalog, which is a fair cause. The new `TestAHostThatReturnsWithNoLaterMarkBeginsNoSecondWait` covers a wait without one |
| `TestALossAgesWhileNoHostAnswersAndTheKeeperKeepsRestarting` | **Not quite.** Its limit was still a move over the deadline. It now asks at the deadline. *Ran:* it passes |
| the witnesses, and `TestUnchangedFilesAreNotSentAgainForOneAbsentHost` | **No,** as before. They depend on B1582 and B1522 |
| 517308fe, the list of skipped tests | Yes: each skip has its old condition. Its guard missed a skip through a swarm, which embeds the test, and now sees that |
| e5731f61 | Yes: it only adds tests |
| 2f30f2f5, the old disk's test | Yes. It had stopped any holder, and now stops one with the fewest seats. P17 ends the wait only when the hosts are back, so the old set-up sometimes asked for more than is promised |
| 87f042eb | Yes: the reader could not pass its own set-up before |
| 6938a147, 5a4ac3e0, bf5800f0, 4867671f | Yes: they add tests, and split one helper without changing its steps. The other commits change no test |

The same model tried to break the arguments of five limits. B1425, B1621 and B1717 are open again, and B1662 and B1666 are no bugs. Their entries say why.

## The fourth check
A model that wrote none of them read each change from 2cf897c2 to 6cd66393 to an existing test, the drill, `check`, `.ci` and the Makefile. Those that are not named here are at least as strict.

| change | as strict? |
|---|---|
| 09b8e51d deleted B1584's test, and gave no reason | **No.** It is back. *Ran:* it passes |
| `TestADeadHostsSilenceKeepsItsDateWhileTheKeeperKeepsRestarting` | **Not quite.** It asked at 570 s, and again asks at 540. *Ran:* it passes |
| `TestVerifyInJSONEndsAtItsTimeout` | **No.** Its slow disk had become a fast one. *Ran:* a slow one fails, so B722 is open again |
| 0f63d138, B1671's expected failure | **No.** It is back, and still fails |
| 8b56ad85, B1715's test, and B1672's | **No.** Each covers only the case that was fixed. The rest has an expected failure again |
| B1665, `kept` | Looser, and accepted. The excuse needs the slot on the successor's disk as well as the report, and its test has a control |
| a359900f, `kept` | Looser in one case, and accepted: a successor that has the slot shows that a host was free. The rest is stricter |
| 08906220, B1673's test | Accepted. A group that is over a share only through new labels or growth gets no warning, but P45 is about placement |
| `TestOutagesStopStoresWithAWarningWhileALossCanStillBeRepaired` | Yes. It is as it was, since 276c1c4b undid the fix |
| bebdf0e5, the descriptors | Yes: the same bound, on the peak |
| `TestAHelperThatLiesOnlyTheSecondTimeHarmsNoCell`, `TestACancelledWriteDoesNotLandOnALaterOne`, `TestAFileThatRevokedHostsProveIsNotStruckOut`, `TestAnAbortAfterAFailedCompleteWaitsUntilThatIsSettled` | Yes. A fix had closed the way to the state that each tests, and the assertions are the same |
| B1521's test | Yes, on a real terminal. The command still ends 12 s after its timeout, which the old test allowed too |
| d20d0524, `check/judge.py` | Yes. Two checks for k whole slots went, but a slot with a flipped bit now counts as gone, which covers them |
| 06c9576f and 276c1c4b, which undo four fixes | Their assertions are expected failures again. `TestAFileThatItsOtherHoldersDenyAfterALostCatalogIsRepaired` went with them, and is back. *Ran:* it passes |
| 0c47a8ac, the store just after `keeper remove` | **No,** since it may now wait. The pause is the open B1669, so the old line would fail at random. Take the timeout out with that fix |
| 1780f5ed, the crowd that fetches ahead | Accepted. It no longer covers six readers, which need not fill the links, and it wants half of the crowd where it wanted one |
| The status `no bug` | Accepted. Like `fixed`, it allows no expected failure |

The same model checked the new limits, and the entries that had been marked as fixed. Each entry has the outcome.

| outcome | bugs |
|---|---|
| The limit holds | B55, B732, B1582, and B21 but for the new B2050 |
| The limit fails | B1504, B1671, B1985 |
| Only partly fixed | B722, B1523, B1565, B1601, B1672, B1715, B1940, B2008, B2041 |
| The fix has a bug of its own | B1311, whose cost is the new B2051 |

## The fifth check
A model that wrote neither change read both, and the traces of seeds 160 and 420. It did not run them again.

| change | as strict? |
|---|---|
| 8b9bada3, `hasOnlyLiars` in `settled` | Yes, as before a359900f: the excuse needs `groupless`, under which the old judge skipped this check. It is looser than a359900f, and wider than its name: one file without a host, and any liar, excuse every move |
| ab7e70b1, the second `end-wait` in `TestAFileThatWasStruckOutIsListedAgainFromTheTrash` | **No,** like 2cf897c2. The last assertion is the same, but it ends any second wait, even where no catalog was lost, and checks neither the later mark nor that the trash is needed meanwhile. `TestAHostThatReturnsWithNoLaterMarkBeginsNoSecondWait` covers a wait without a cause, though not for a host that has only trash |

In both seeds the judge was wrong to demand that the moves end, since each file needs six hosts.
Seed 160 has four honest hosts left, and its last failed moves are all of one shelf, to four liars in turn. In seed 420 all 13 hosts lie, and 1,446 moves fail in the last 65 minutes.
In both, `status` warns that repair is late.
The test of ab7e70b1 now also demands that the trash is needed during the second wait.

## The sixth check
A model that wrote none of them read each change from 9766875c to 01c04746 to an existing test, the drill, `check`, `.ci` and the Makefile. Those that are not named here are at least as strict.

| change | as strict? |
|---|---|
| ac099d5c, `mustKeepTryingLiars` | **No.** One liar and one lost file excused every move, even with honest hosts to spare, where 779d6422 excused none. It now needs too few fit hosts. *Ran:* seeds 160 and 420 and the seven that B2250 names pass. One such file still excuses the moves of others |
| 0c41b0e3, the set of `replaceKeeper` | **No.** *Ran:* with the old set, which is what 0.1.0 signs, a file is still denied. That is B2050's expected failure again |
| 33882395, `slowDisk` | **No.** It had been slow for each line, and the fix puts many lines in a write. *Ran:* the old case is 20 s late, and is B722's expected failure again |
| c1a6dbf5, the date in `e2e/names_test.go` | **Not quite.** It would have passed with the time of the request. It now waits a second |
| 4577f035, `testDates` | **No.** The clock that is set back became another sender. *Ran:* the old case now fails, and is an expected failure of B2021 |
| 462260ae, 465e828a and 071e3021, which undo fixes | Their assertions are expected failures, and their bugs are open |
| 3b099cef, `wasSeated` | Looser, and accepted. A seat is the group's, so any of its files shows the holder. The slot must still have been on that host's disk, and the test has both controls |
| e84d0613 deleted the test of a count's shared disk | **Not quite.** Its equal shares were wrong, but it alone showed that `--count` tells its hosts of each other. A new test shows that. None follows the number from there to the shelves |
| 931d0764, B2251's test | Yes. Its expected failure is an assertion, and the fix's own fault has a new one |
| ced02726, `mayMakeWay` | Looser, and accepted. A new shelf shows that a host made way as new slots do, within the same grace, and the case without one is still a violation |
| 651c9bad, B2060's test | Accepted. P139 wants `lost` once the copies' hosts are gone, so the old test asked for a wrong answer. The new one bounds it on both sides |
| 1f62a35a, the lost part | Yes. The old test demanded B2196, and the new one still demands 400 of a lost part |
| 5ff9a714, `testDates` | Yes. One sender's clock cannot be both right and slow, and both cases are still there |
| 13454984, kills in place of stops | Yes. The assertions are the same, and a clean stop has its own test |
| 0c41b0e3, four networks in `oldfolder_test.go` | Yes: all must hold, where one of 20 had to fail |
| 71517ce9 deleted the flood's test | Accepted: it tested only the code that was undone. B1705 now has no test at all |
| da0ec6e5, 0c47e266, 849fdd3a, 997491c6 | Yes. The first is stricter, and the others follow a changed interface |

The same model checked the new limits, and the entries that had been marked as fixed. Each that it reopened says why.

| outcome | bugs |
|---|---|
| The limit holds | B1671. A note that is synced before each proof would free the slot, but a host that is put back from before that note would then delete what it had proved (P30). The trash gives no room in time for P44 |
| The limit fails | B1692 and B2072, for names |
| Only partly fixed | B722, B2008, B2021, B2050, B2251, B2253, B2282, B2303 |

## The seventh check
A model that changed no test or judge read 727b1cde, and the changes to tests from 01c04746 to cf26fe91 and the commit after it. All are as strict as before, but for cf26fe91, which corrects a test that had a host forgotten before its handover.
It noted that the expected failures of B2261 and B2308 would miss some fixes of their bugs, and that B2131's takes an error of `stat` for its bug. That one showed in 590 runs of 590.

## The eighth check
A model that wrote none of them read each change from f220f477 to 1bc13e14 to an existing test, the drill and the simulator. `check`, `.ci` and the Makefile did not change. Those that are not named here are at least as strict.

| change | as strict? |
|---|---|
| 46fe7af0, `liarPassedOver` | **No.** *Ran:* three faulty records that the old judge failed then passed ([B2592](bugs/b2592-the-judge-excuses-a-needed-slots-drop.md)). It is undone |
| 817f5396, the host that stays | **No.** It no longer waits to be safe, so it gets no note, and nothing showed that `--cancel` removes one. `TestAHostThatStaysAfterAllLosesItsNote` now does |
| 7601d14e, the leader's pings | Narrower, and accepted. The assertion is the same, but a leader with only one silent port is no longer tested. It may rightly stay |
| 550f0f98, four cases in turn | Lighter, and accepted. Each keeps its clients, limits and assertions. But the load was lowered after a failure whose cause is only inferred, so it is not ruled out that many dialling clients can keep a quorum from forming |
| d6493af0, B2305's test | Accepted. The old one contradicted another test, and its case is an expected failure again. The new one sets `Dropped` itself, so it does not show that a restart does |
| 609dc034, the row of a new code | Yes. The old row demanded B2050. Its claim is now asserted of the sets that the admin signs |
| bb754dc6, `TestRevocation` | Stricter: each order of the keys has its exact answer |
| 450c984f, B2308's expected failure | Yes. No sound fix could pass the old one |
| 0972bbbd, 33be292e | Yes. What was fixed is an assertion, and what is left an expected failure |
| 6c7925eb, 4aeddc0b, 390d3b59 | Yes. The first two only wait once a test has ended, and the third loads the same packages |
| 1790eb1e, the revoked key's lost leaf | **Not quite.** The new test always has a whole version, whose signer alone causes the refusal. `TestAResumeRefusesARevokedKeysOnlyVersionThoughItHasLostALeaf` has the old case |
| aad2d3af deleted two expected failures | Yes. The tests of B2660 and B2492 have like cases. But the second was listed as a wrong answer, so B2492 now is |
| 1ac484d2, ee82cc12 and 0eb26d39, which undo fixes | Their cases are expected failures, and their bugs are open |

The same model read the entries whose status had changed since 817f5396, against their code and tests, and reopened B2430 as only partly fixed. It added to B2259 and B2308 a case that each had left out.

Another model that wrote none of them read the changes from 1bc13e14 to 99760939. It did not run them.

| change | as strict? |
|---|---|
| 73656b3a, `liarPassedOver` | Stricter. The judge is exactly what it was before 46fe7af0, and B2592's three records are now assertions. The row that demanded the excuse is B2463's expected failure, and another row has only a new name |
| 7c98a541, `replaceOperator` | Yes. Two tests share the steps that replace a key, and keep their faults and assertions |
| 1e92ee5d, ab833378 | Yes. They only add a test and an expected failure |
