# Checking the promises from outside, by the bytes on the disks

- **Problem.** A failing swarm can report that it is well, since the keeper that forgot a slot also reports on it. Unit tests share their
  author's idea of what can go wrong.
- **Options.** Trust the product's own reports, or read the hosts' disks. Assert during the run, or check a record afterwards. Inject a few
  faults, or most of them at once.
- **Choice.** `drill promises` injects most faults in each run, records every request and what is on every disk, and checks that record
  against each promise afterwards.
- **Figure.** It caught a planted bug for each of the five promises, one only at the second try. With all faults mixed, the first round
  passed 11 seeds of 24, and five later rounds passed 50 of 50. [The latest](#the-round-after-the-last-fixes) passed 18 of 20.

`drill promises` was written from the brief and the design by a model that had not read the keeper, and
[the statement of the judge's rules](../internal/drill/verdict/doc.go) was written before the first full run had ended. This page has what it cost, whether it can fail,
what it found, and where it was wrong itself. Names such as `placed` and `repaired` are its checks, which that page defines. An honest host
is *robbed* if it loses a seat for no fault of its own. A *sweep* is one pass of the drill's ledger over the hosts' disks.

## Choices
| question | chosen | instead of | why |
|---|---|---|---|
| who says that a slot exists | a ledger that reads every shelf's bytes, five times a second | `stat`, or `holdfast inspect` | the first is the word of the keeper that is under test; the second is the host's own code, and reads everything each time. The ledger reads only files that have changed |
| when to judge | afterwards, from a record, with pure functions | assertions during the run | a check that turns out wrong is fixed and the *same* record judged again. Records from many machines are just more files |
| how to lie | a proxy with a real host's key, in front of it | switches in the host | the product's binary cannot misbehave, and the liar passes real proofs |
| how many faults | all 36 of hosts, liars and clients in each seed, and 3 of the 13 that can stop the swarm | a few at random | most bugs below took two faults at once |

A seed takes just under three minutes. Four at once, with Reed-Solomon, used 2.1 cores each.
A seed has about 1,400 ordinary stores, 10,000 fetches and 12,000 to 33,000 slots lost, if only for a moment.

## Can it fail?
One bug for each of the brief's promises, planted in a copy. Each ran `--short --hosts 20 --seed 1` with the faults shown,
beside the same run without the bug, which passed.

| promise | planted | faults | caught as |
|---|---|---|---|
| 1 | the keeper commits if only one first proof fails | client-hollow, liar-swallow | `placed`: 21 of 283 acknowledgements |
| 2 | a file's first stripe is not checked | liar-garble | `true-bytes`: 339 of 2,109 fetches |
| 3 | a look-up names only the first 2k hosts | brink | `readable`: 15 of 2,107 fetches |
| 4 | the proof period is doubled | liar-stall, liar-delete-one | **missed**, then `repaired`: 27.5 s, of a deadline of 20 |
| 5 | in a flood a host sheds slots, and the keeper overlooks it | flood | `overload`: 457 of 2,765 stores |

The miss was the most useful. The drill erased a slot at random, but its own load reads every file, so the loss was likely
to be found by a reader or a duplicate store long before a challenge: the slowest repair took 18.9 s. An archive's files are
not read for years. `liar-delete-one` now erases a slot of a file that nobody reads, just after it has passed a challenge.
Without the bug that heals in 13.6 s: one period, and a rebuild.

## What it found
In the first 23 runs, of ten seeds on five versions, no fetch returned a wrong byte, no store was acknowledged early, no acknowledged
file was `not_found`, and no honest host was banned. But:

| promise | what happened | it took |
|---|---|---|
| `readable` | a file with 22 sound slots timed out on every fetch. A forgery lay under its content ID, and the reader never went on to the true entry | a forgery, and a trickling host |
| `readable` | files of the groups that were open stayed unknown for 15 s, three graces | a lone keeper's disk lost, with hosts silent |
| `no-quorum` | a keeper did not know of a file committed 12 s earlier: its copy of the catalog was not synced | killed, and restarted alone |
| `repaired` | a trickling host kept a shelf for 88 s. A probe was lost with its keeper and never repeated, and a shelf was even moved back to the liar | a trickling host, and a keeper paused or cut off |
| `repaired` | a seat went back to a host that had been caught trickling, and stayed there, though its successor's shelf was on disk | every keeper's disk old, and a file that could not be rebuilt |
| `repaired` | a stalling host's shelves moved after 30.8 s | two changes of keeper |
| `not-robbed` | recovery seated an **empty** stray shelf, rebuilt it with holes, and dropped the whole one | every keeper's disk lost |
| `not-robbed` | an old catalog believed its own seats over later shelves, and began repairs before it had asked the hosts | every keeper's disk old |
| `not-robbed` | whole shelves changed hands because an in-place repair had failed for the *keeper's* reasons | a dead keeper's open group |
| `denied` | a second store 90 ms after the first overran the quota, which was checked against a copy that lagged | three keepers |
| `bounded` | no proofs for 5.7 s of a flood, while a file that could not be rebuilt was tried on host after host | a flood and a lost file, on an overloaded machine |

Once the earlier of these were fixed, each of the 49 faults passed alone, on a small swarm. Mixed seeds still failed.

The logs of one failed seed also showed a shelf with a forged file being repaired in place three times a second, for ever. No promise
covers that, and the drill would not have seen it.

### With all faults mixed
Each round took fresh seeds, on eight-core machines with two or three seeds at once. A failed seed was diagnosed from its record and the logs.

| commit | seeds that kept every promise |
|---|---|
| 744e80c | 11 of 24 |
| 2b2159a | 12 of 16 |
| 406e494 | 18 of 24 |
| d92c3ba | 25 of 32 |
| 710b215 | 43 of 44 |
| f0e914c | 8 of 8 |
| beeec0b | 51 of 56 |
| f7361ff | 8 of 8, and then stopped for the next fix |
| 4995ec3 | 46 of 56, each on four cores |
| 86e2e06 | 51 of 52 |
| b65fdc4 | 43 of 48 |
| 0d6cfbe | 38 of 48. Eight failed on two of the six machines, from which other guests took 13 to 15% of all processor time |
| c4751fc | 32 of 32 |
| 5e39186 | 54 of 56. This and the next two on one 32-core machine, seven or eight at once |
| 6368587 | 37 of 40, and then stopped for the next fix |
| 95736b3 | 41 of 42, and then stopped for the next fix |
| 71151d5 | 51 of 52, each alone on a six-core machine |
| 7da546c | 10 of 12, and then stopped, on a machine that was busy with other work. One was the check's fault |
| 8068c63, with the keeper split up | 39 of 40, likewise |
| 6ad18af | **50 of 50**, seven at once on one 32-core machine |
| cc05976 | 7 of 7, and then stopped: a unit test had shown that a keeper which died just after it gave up a stalled shelf forgot that the host had stalled. That is now written first (c7d1f14) |
| c7d1f14 | **50 of 50**, likewise |
| 145e9b2 | **50 of 50**, after the fixes that three models asked for |
| abe6951 | **50 of 50**, after a fix to how hosts measure their links |
| 4c086a0 | **50 of 50**, with 16 helpers, and after the fixes that three more models asked for |
| 190201c | **34 of 35**: see [below](#two-whole-copies) |

The first three rounds found these.

| what happened | fixed in |
|---|---|
| two keepers that began generations at once cleared the flag that says that the catalog is behind, so repairs began before slow hosts had shown their shelves | 2b2159a |
| a dead keeper's files could not be read until its group was sealed; a host that had been dismissed for trickling came back by passing proofs | 2b2159a |
| a vanished client's slots were kept whenever its keeper died; the shelves of a dead keeper's open group were read over and over; after the catalog lost writes, the last slots of a file were dropped, so it was reported as `not_found` and not as lost | 406e494 |
| in a flood every host was slow, so none could probe a complaint; a reader kept to sources that it knew were too few; a rebuilt shelf that no keeper had accepted took the seat of a finished one | 1e55fe5 |
| two keepers ordered the repair of a written-off slot without end | 6b45dbd |
| a lone keeper answered before it had applied its whole log | d0d5337 |
| a catalog that was lost passed for a new one; the files of a dead keeper's open group were given up while its hosts were silent | d92c3ba |

The fourth and fifth found these.

| promise | what happened | now |
|---|---|---|
| `liars-caught` | a host that forged proofs failed each first proof, so it never had a seat, was never challenged, and was never banned | a forged first proof is a strike |
| `one-copy` | just after the keepers restarted, twelve clients disagreed about which were working, and left three copies | a keeper refers an offer to the keeper that is responsible for the file |
| `space-back` | a keeper's successor kept five slots of a store that was never finished, as the silent hosts might have had three more | a host does not report a slot that nobody has challenged, since that cannot have been acknowledged |
| `repaired` | an old catalog forgot that a host had been caught trickling, and no reader happened to want its parity slot | keepers have each host read three times in a deadline, as a routine probe. We had assumed that readers and rebuilders would find such a host soon enough. They find it when its slot is needed |
| `repaired` | the same again, with routine probes in place. The shelf had a hole that could not be filled. Each futile attempt to repair it in place cancelled the probe that was under way, and those attempts came faster than probes could finish. So our first diagnosis was only half of it | an in-place repair that changes nothing no longer cancels a probe |
| `not-robbed` | (CI's seed 3) an old catalog gave a seat to the later of two sealed shelves, which was a called-off rebuild with holes. The whole one was then no source for its replacement | a stray that fails a proof of all files does not displace a shelf that passes one |
| `not-robbed` | after every keeper's disk was lost, what was left of a called-off move took its host's one seat in the group | of a host's shelves in one group, the latest finished one is considered first |

Three failures were not diagnosed, as we deleted their records first: seeds 148 (`repaired`), 162 (`one-copy`) and 178 (`liars-caught`).
Four more (106, 119, 139 and 143) were time-outs on machines whose processors were saturated: at a deadline of 30 s a keeper's lease is 2 s,
and lapses.

Routine probes had two costs that we had not foreseen. A probe could send a second challenge to a shelf that had not yet answered the first,
in 2 runs of 24 of the test of late challenges; a shelf now has one open challenge (f0e914c). And on slow links two beats were too short for
a routine probe, so each failed and led to a full probe by five hosts; a routine probe's timeout now follows the host's link.

### The later rounds
A seed fixes the faults and not their timing, so one that passes on another try proves nothing. Each was diagnosed from its record, and the
next round took fresh seeds.

| seeds | promise | what happened | now |
|---|---|---|---|
| 442, 450, 627 | `repaired` | a rebuild waited on silent sources for a file that nobody had, and was abandoned with its good files | [a hole no longer delays the shelf's other files](a-hole-and-its-neighbours.md) |
| 424, 451, 879, 885 | `not-robbed` | a rebuild that never had the seat took it from a lost catalog | [a seal says that a shelf had the seat](the-shelves-are-the-archive.md#what-failed). It took three tries, as we first fixed only the kind of stray that we had seen |
| 408, 853, 3002 | `repaired` | an old catalog gave a seat back to a trickling host. In two, our own guard against those strays did it | the guard is gone |
| 704 | `denied` | a revocation was confirmed before any host had it. Our guess was right: a test reproduces it | k hosts sync it first |
| 649, 800, 801, 811, 833, 847 | `readable` | a flood starved its own client, and each read that hung extended the others' timeouts | [five fixes](fetches-that-timed-out.md) |
| CI's 4 | `not-robbed` | a slow host had to answer a challenge, take a missing list and prove that, all in one grace. The fix of the seals had added the last two | the list is sent separately from the challenge |
| 1036 | `repaired` | one of a lost file's last slots lay on a stray, and an old catalog had forgotten that the stray was a source | an inventory records the stray as a source |
| 1049 | `space-back` | a stray that had to be kept was never sealed, so kept a vanished client's slots. That too came with the fix of the seals | the host says that it has such slots |
| 1102, 1107 | `not-robbed` | an honest host failed a probe a second after 25 other hosts were resumed. We infer from the code that the hosts that were probing it were among those, and resumed with their time up | the report of a prober that was itself silent is ignored |
| 1131 | `repaired` | by 0.8 s: a host stalled on some of its shelves through a change of keeper and a flood, and was sent few challenges at a time, because it had once answered late | a host that answers late gets fewer challenges at a time only until it next answers promptly. We have not shown that this was the cause |
| 1219 | `repaired` | a keeper repaired nothing for the last minute. After making a plan of repairs it waits ten times as long as that took, and it had been paused for 16 s, we infer in the middle of making one | that wait is at most the time allowed for a move |
| 1336, 6005, 6139 | `repaired`, `not-robbed` | a lost catalog seated liars, and an old one answered before it had heard its hosts | [what a lost catalog forgets](what-a-lost-catalog-forgets.md) |

A host that stalled used to be first choice again once its last shelf had gone, and each shelf given to it cost a grace. It is now the last
choice for two deadlines. That may be what made 605 and 619 late; their records, like 620's, were not kept.

### Still open
- **The robbery in seed 1336 was never seen again,** and its record was lost. We fixed
  [a bug that fits it](what-a-lost-catalog-forgets.md#found-by-reading).
- **A starved machine breaks promises.** In 865, 866, 867, 882, 883, 886 and 887, keepers lost their sessions with no fault in force, or the
  drill's own clients took 10 to 15 s for what its gateway fetched in under 3. Most broke `readable` or `repaired`. In 865 a host that
  missed its pings for a grace lost its shelves. None gave a wrong byte or lost a file. Give a seed four cores that are really its own.
- **Four clean rounds are not much.** The two before them found three failures in 52 seeds, so expect more to be found.
- **`repaired` can join two losses.** In 6139 one stale report, from a keeper at fault, tied an old loss to a new one. The report was the
  product's bug, so we fixed that and left the check as strict as it is.
- No recorded run needs a second page of a look-up, or has two lists of revocations. Those have unit tests only.

### On real machines
At 406e494: 60 hosts on 30 one-core machines, three keepers on three more, and a deadline of 60 s. There were power cuts (of one host, a
keeper, a region, and everything at once), partitions both ways and one way, empty disks, and clocks wrong by an hour to 400 days. It kept
every promise over 2,859 stores and 17,256 fetches, and the slowest repair took 17.8 s. An earlier attempt did not count, as we had started
the drill's recorders wrongly.

At f7361ff: 126 hosts, each on its own machine, 50 ms between two sites, the same faults, and two machines destroyed. The first verdict
broke `placed`: a duplicate was acknowledged while eight of its hosts were `down`. The timeline was written by hand, and ended their power
cut 1.5 to 1.9 s too late, with a skew of 1 s. A second model found from the hosts' logs that all eight were listening, with their slots,
0.16 s or more before the acknowledgement. That model ended every restart at its machine's own log line, which checks more reads and
excuses less repair time. So judged, it kept every promise over 4,885 stores and 30,961 fetches.

At 5e39186 and again at 95736b3: 104 hosts, each on its own machine, with the same faults. The timeline was made by that rule before the
first verdict. Both kept every promise: 4,325 stores and 27,108 fetches with a slowest repair of 18.6 s, and 4,147 and 26,649 with 18.1 s.

At 6ad18af: 36 hosts, each on its own machine, with those faults, three machines switched off for good in place of the two destroyed, and
**every keeper's disk lost** just as one of the three went. By the same rule it kept every promise over 4,168 stores and 26,344 fetches,
with a slowest repair of 15.5 s. So did 30 hosts at cc05976: 4,099, 26,532 and 16.1 s.

## Where the check was wrong
Each was fixed, and the old records were judged again, to see that the robberies above still showed.

| it said | but | now |
|---|---|---|
| an honest host was robbed | its shelf had a hole, where a forged or half-sent file could not be rebuilt. The design calls a hole a lost slot, and wants several rebuilders to try | a shelf that lacked a listed slot within the deadline may move |
| the same, after the catalog was lost | two hosts had the shelf, and nothing on them says which had the seat | either may keep it, if both had it at the time |
| a host dropped an acknowledged slot | the store had been tried in three groups, and the drill had erased too much of the right one and judged a wrong one | it erases each copy separately, and judges the one that the swarm kept |
| a store in a flood was not "refused or delayed" | it had waited for all of its 15 s, and the client calls that `unavailable` | that is a delay. In return proofs must go on in *every* grace of a flood, not at some point of it |
| a duplicate was acknowledged while a host was cut off | the cut had ended, but the command that ended it had not returned | a fault counts against a store only for the time in which it was surely in force |
| a host took another operator's ticket | that host was the drill's own, which discards every upload unread | it has the real host judge the ticket first |
| a shelf with a hole was robbed | its host had held the missing slot on an earlier shelf, since dropped, and the check counted that | only the present shelf counts |
| a killed client's space never came back | it had sent all n slots and committed. The drill counted the slots on the disks 2.5 s later, when another fault had just erased one | the ledger must show that it never had all n at once. A second model tightened that from "all n had come" |
| a slot was never stored | its machine's recorder died 20 ms later | a store within a second of that may count on the machine |

**Checked by a second model**, which wrote none of it. Six checks had been changed by then. All six old forms were wrong by the design, and
four of the new forms are as strict as it allows. Two were not. A half-sent file excused a robbery for the rest of the run if any keeper had
had a fault, even after the swarm had freed it, which shows that it was never listed. Now such a file excuses a robbery only while some of
its slots are kept. Of 30 kept records, four that had robberies show eight more, and no other changes. And a machine whose recorder died
could stand for any slot even when its disk came back without it, which is the very bug that a power cut is there to find. Now only a disk
that is wiped or never seen again can. One excuse had gone unlisted: proofs need not go on in a flood while fewer than n hosts are awake. It
stands, as a keeper that reaches so few gives up its hosts.

Three later changes had a reviewing model of their own, which found each as strict as the design allows. The host that discards uploads adds no rule of
its own, so a host that took any ticket would still be caught; an earlier shelf's slot is ignored only if it was surely gone
before the robbed one came; and the test of hostile requests in `internal/rpc`, which raced with its own hang-up, expects the
same refusals with the connection left open. The first two had no test and now have, and as nothing hung up in mid-request any
more, a new test does.

The test of limit-finding in `internal/host/link` had been loosened too, when its flat 40 ms failed at 1 Mbit/s each way. There it
was wrong: it counted the piece on the wire as queue, and that alone averages up to 23 ms. But the new bound was made of the
finder's own constants, so it would have grown with them, and it allowed 133 ms where 32 to 48 are measured. It is 40 ms
again in every other case, and 63 in that one.

The tests of `verify` had their hosts' time to answer raised from a second to a minute, after one failure on a busy machine. A second model
found them no less strict, as they are about wrong proofs and false entries, and neither asserts a time. But nothing tested that limit,
and the false entry could be refused for any reason, a time-out too. Both are checked now.

A model that had not seen the code went through every later change to a test, a check or a drill.

| change | verdict |
|---|---|
| `repaired` passes over a report of a seat while the sweep that finds its slot is under way | The old check was wrong: in seed 811 the keeper's log has the move at 71.6 s and the report at 72.1 s, inside a sweep of 12 s. But the new one also forgave a host that `stat` had named all along, and that surely lacked the slot past the deadline. Such a loss now counts up to the start of the sweep. Of 22 kept records only 811 changes, and 408, 442 and 450 are still broken |
| a store that is abandoned no longer has to name the bad host | The field is gone, and no keeper read it. That the next offer avoids the host is still asserted |
| the tests of a damaged index, and `FuzzIndex` | Split between the saved catalog and the new index. Stricter: a pattern that matches no file now fails, and damage to the one must cost the other nothing |
| `TestRanges` has a file of 1.1 MiB for 600 KiB; two tests of the query of helpers' load have 3 MiB for 1 | Each follows a threshold that the product raised, and would otherwise have missed the path that it is there for. The assertions are the same |
| which keeper has priority for an idle host; the order of repairs | The same assertions, on the new interfaces |
| the storm counts a heal onto a host that left before the next poll | As the design defines a heal. It needs a proof from between the loss and the leaving, is dated as late as it can be, and that host's disk is inspected. A move inside the grace now counts as a robbery, which is stricter |
| the storm's liar begins with the storm | Harder, as it can no longer be banned beforehand |
| the capacity model's hosts report in every beat of a storm | As real hosts do. It changes a figure, and no check |
| `drill scale proofs` begins with hosts that are `slow`, not only `good` | A benchmark that saturates its keeper on purpose. It still fails on a lost slot, and now on a lost keeper |
| the timing drills, the gateway's count of finds, ports in `quorumtest`, keys that forget revocations at a restart | All stricter |

Three tests of the keeper failed under the race detector, as their keepers stalled for seconds. We had put that down to a busy machine. A
profile gave 60% of the test's processor to page faults: the detector maps its records afresh for every buffer over 64 KiB, and each fault
then interrupts all cores. `make race` raises that threshold, which took the whole run from 44 minutes of processor to 17, and a planted
race is found either way. These changes had two models of their own.

| change | verdict |
|---|---|
| four tests of the store protocol have a deadline of 10 minutes | The old ones hid speed bars: they renew no ticket, and one needed its proofs in 167 ms. The assertions are the same |
| one of them could offer again | **Weaker,** and so was a second form of it: a planted bug passed each. It is a single offer again |
| the order of a stall and its loss; a banned host's claim; what a starved keeper sheds | Each follows a change in the product, and fails on a planted bug |
| `drill scale keepers` asks a starved member for its leases | It could have missed one. It now counts before and after, from a member that has caught up, as the reviewing model advised |

## The list of promises, made again
The same model listed what the brief, the design and the guides promise before opening docs/promises.md. The seventeen checks cover the
brief's five promises and all that a client can see of the rest. Most of the threat model has unit tests. These had nothing, and now have a test:

- A challenge's seed is fresh, and stays the same until it is answered. No liar of the drill's tries to foretell one.
- No drop is sent while the successor has holes.
- A host cannot invent a shelf for a lost catalog.
- A confirmed revocation outlives a keeper's *old* disk, as in seed 704. Only an empty one was tried.
- A host that replaces another during a store is new to the group and must prove its slot, and a client gets only n−k draws. Only the
  client's side was tried, against a fake keeper.
- `status` says when placement is looser than it should be.

These still had no check then. [Testing](../docs/testing.md#what-no-test-checks) has the present list.

| promise | what there is |
|---|---|
| a wrong clock changes nothing; a power cut at any write of etcd or the saved catalog loses nothing | runs on real machines, by hand. Shelves and the index have a test at every write |
| old and new programs work together, during an upgrade and back | the runbook's test restarts the same program |
| false complaints cannot crowd out a keeper's own routine probes | a test that they move nothing |
| `put --remove` syncs the list before it deletes | a test of the order of the two, which cannot see the sync |
| `status` warns of holes | a test that it warns of a full swarm, which refuses stores |
| a restart packs a catalog that is over etcd's quota | a test that it lifts the alarm |
| `make dist` gives the same bytes twice; the systemd units and the container work | nothing |

Reading the code against the list found these. Each has a test that fails without its fix.

| promise | what could happen | now |
|---|---|---|
| `not-robbed` | after a lost catalog, a shelf that had been rebuilt early took the vacant seat by being shown first, was sealed along with its group, and so kept the seat from a holder that joined a second later. A test failed so under the race detector, and again when the holder was held back | no packing list is sent until the hosts have been heard |
| `not-robbed` | a stray that could not be challenged won its seat if the holder could not be either, as when the keeper lacked the list. And a read that found the index damaged made its proof an empty one | the stray had to wait, until a0bc7b2 did away with those proofs, and so with these two tests |
| `repaired` | the repair of a loss waited for a back-off, of up to a grace, that came from failed attempts to spread its group more widely | a loss starts with no back-off |
| `overload` | a store whose time ran out in its own client's queue said that no keeper had answered | `busy` |
| stalling hides nothing | whether a proof may be abridged was drawn anew at each try, so a host could drop the other slots' roots and stall until it was asked for less | the challenge's seed decides, and so stays the same |

A keeper's test that a stalling host gets only one challenge failed once in 192 runs on starved cores. A probe that ended just after the
shelf was lost had sent the host a second challenge. Passing that could not have saved the shelf. The probe now looks at the seat afresh
(14fe187).

## Two whole copies
Seed 1955 broke `kept` at 190201c. A file that had been stored at 12 s was stored again from 48 to 53 s, while one keeper was cut off one
way. All 24 slots went into a second group, and all 24 went again within a fifth of a second of the acknowledgement. The first copy was
whole at that moment, and all eleven fetches from then on were right.

The check must guess which copy an acknowledgement meant. Both were complete, so it takes the one that lasted. But the drill was erasing
another file in the second group just then, so most of that copy counted as destroyed and not as dropped. That made a tie, which goes to the
newer. Judging the record again showed the tie. We infer, and no log shows, that the second upload was given up, and the store acknowledged
as a duplicate. If that is wrong, a copy that had been acknowledged was dropped.

The fault was the check's. A made-up record of those events passes, and fails once the drill erases another file of the second group. The same
coarseness excused a real drop: a slot that the swarm let go while the drill erased its neighbour counted as the drill's doing. An erasure now
names its slots, and excuses those alone. Both cases are among the check's own tests. The seed's record was not kept, so it was not judged again.

## A second reading, after the losses and stalls were fixed
Fixing those, and building the simulator, changed about a hundred files of tests and checks. A model that had written none of it read
every changed assertion, and the new tests. Where there was doubt, a bug was planted in a copy. Most changes were as strict as before, or
exactly what the new rules need. The checker had five holes, and seven guards in the product could be removed with no test of their package
failing.

### The changes that were in most doubt
| change | verdict | how we know |
|---|---|---|
| `space-back` lets a slot stay if its host had to keep it, and `status` counts it | Right. It also excuses a slot that was never proved if its host restarted, as the rule keeps those too | A host that frees nothing broke it in 4 seeds of 4. A `status` that counts no unlisted slot broke it in 1 of 8 |
| `liars-caught` accepts a ban that waits | **Too loose:** any other ban would do, even of a key that held nothing. And it had never checked that a ban came in time | Fixed. Keepers that pause every ban break it in 2 seeds of 4 |
| an erasure excuses only the slots that it names (seed 1955) | Stricter. Deleting a whole shelf still excuses that shelf | Its tests fail when the old rule is put back |
| the test of a trickle went from 1 KiB at 100 bytes a second to 10 KiB at 10, after it failed | The first form was wrong, since a reader gets that file in 6 s. But only the rate had to change | It now tries 1 byte to 1 MiB, and a host that sends 10 bytes a second is caught at every size. At 100 it passes only where a reader with a deadline gets the file |
| the test of spreading moved from regions to machines | The old one demanded what the rule on region labels forbids. But **no test of the keeper was left that used a label** | A keeper that ignored labels passed all of that package's tests. A new one has two hosts of sixteen in a region |
| the drill runs over a testbed, of processes or simulated | It sees and injects what it did before. A fault now draws one more number, so a seed's faults last other times than they did | One seed of processes injected all 36 faults of hosts, liars and clients, and every check had cases |
| `one-copy` leaves out a try that one of its own hosts spoiled | What the rule needs | Keepers that let a whole crowd send broke it in 4 seeds of 4 |
| the keeper's and client's tests run on fake time | No assertion or scenario is lost. One test that could skip itself now fails instead | The diff, without its indentation, and the list of tests' names |
| the test of a host that overstates its link bounds only the links' part of a cost | As strict for what it is there for | Two planted bugs, both caught |

The same seeds pass without the planted bugs.

### Holes in the checker
The first two are those of `liars-caught`, above.

| check | what could pass | how we know |
|---|---|---|
| `warned`, `counted` | A written-off slot anywhere, with any warning, stood for the warning of an overdue loss, and for lost slots that were not counted | In one seed of processes all 127 reports had some warning, and 109 had given up some slot |
| `settled` | A catalog that never became complete, since the drill runs `end-wait` before it looks | Planted, it now breaks 4 seeds of 4 |
| `remembered` | `not_found` from a lost catalog while the file's hosts were only away. A slot on a host that is down is not sound, so the allowance for a file's last slots covered it | Keepers that wait for no seats broke 0 of 16 seeds of `exodus-rollback`. The same records now break 1 |

`kept` also raised one false alarm, in the simulator. It took a slot that the drill had just erased for a second slot on a successor.
The author of that check reviewed the fix.

### What the simulator's new faults made the checker excuse
Each of these was read as it came. All but one stand as written: the exception is `remembered`, above.

| check | now excuses | reading |
|---|---|---|
| `not-robbed` | a host that is leaving; a shelf that a stolen key or a copy of the keepers gave orders about; a group with junk in its list, or that a lost catalog could not list | Each is bound to a shelf, a group or a time, and `kept` still judges the drop. With all of them, keepers that give a host up after a third of the grace broke it in 20 random seeds of 32 |
| `repaired` | time in which the catalog refuses writes; a copy that was retired; a period more for a file that a lying keeper took | The last is a real limit on the fourth promise, and the threat model now has it |
| `counted`, `warned` | a dead copy of a file that was stored again; a file that is in no catalog and on no disk | Nothing is left to repair |
| `readable`, `remembered` | a client whose only keeper lies | It is still owed true bytes |
| `trash` | a slot that was rebuilt on a failing disk, and lost in a crash | It was never synced |
| `space-back` | one missing slot of a killed client for each host that was discarding uploads | That host need not be of the same group, but `status` must still count the slots |
| `one-copy` | one failed try at each keeper while the catalog is full | A new check, whose first bound was two. It is looser now with three keepers and stricter with one, and follows from each keeper learning by its own commit |

Two more changes stand: the repair deadline for a rotted cell starts when `stat` reports the slot as unsound, but only if `stat` names that
host, and not at all if a forgery shares the content ID.

**One change was undone.** Five kinds of colluding liars were taken out of the simulator's random draw, because the swarm breaks `repaired`
under them when liars are the only free hosts. That hid a fault of the product by changing the workload. They are drawn again, and
[the fault was not fixed then](hostile-actors-in-the-simulator.md). [Turns](a-turn-for-each-shelf.md) later fixed it.

### Guards that no test covered
Each has a test now, which fails without it.

| removed | why nothing failed |
|---|---|
| the bound on all of a host's uploads; the passing of a host's region label to placement | their tests had been changed to follow the new rules, and no longer reached them |
| a new seed for the client's challenge | a seed of zeros passes every honest test |
| the client's checks that a ticket, and a duplicate, are of its own file | the lying keepers of its test gave another file's place, but never its entry |
| the sync of the list before `put --remove` deletes | only the parts were tested |
| the refusal of a drop during a rebuild | no test ordered one |

The seed of a handover, an operator's share of tickets, the limit on calls back, and a keeper's refusal of a purge that names a listed file
had no test either, and have one each. So has a power cut while a seal frees uploads: the old test restarts before each step, and a restart
now keeps every slot. And 12 of the 56 calls were missing from the list that is fuzzed, which a test now counts.

### Still loose
- `space-back` and `counted` compare totals. Slots that `status` counts for another reason can stand in for those that it misses.
- Once `status` has retired some copy, the checker takes any copy that had too few slots, and was stored again, for retired. It cannot see
  which was.
- One seed in sixteen catches keepers that do not wait for their hosts. The tests of the recovery scan and of rollbacks are the better guard.
- A squashed commit once undid the fix for a trickle together with its test, so that nothing failed. It was put back seven minutes later.

### A third reading, of the last changes
Another model took the changes that came too late for the second. Four excused more than they had to, and now do not. The checker's own
tests have cases for the first three.

| change | verdict | now |
|---|---|---|
| a report by `stat` does not start the deadline for rot if a forgery shares the content ID (84be9ca) | **Too loose.** A forgery that came later, or was refused, did as well, and that rot then had no deadline within a run | Only a forgery that was on some disk by the time of that report |
| overdue complaints count as a warning of a stall (9a8c77e) | **Too loose.** Anyone can complain, and one that was overdue covered every uncounted or late loss in the swarm | It covers only slots on hosts that fail their readers. In a calm swarm it still breaks `warned` |
| a copy is taken for retired once `status` has given up some slot | **Too loose.** A file that was only counted as unprotected stopped another's repair clock for good | `status` must count a retired copy |
| an attacker's order may cost a shelf its seat (40a32be) | Any keeper may move a seat, so the excuse is sound. But refused orders counted too, and they are about two in five | Only an order that its host did not refuse |
| the test of a trickle (f9ae9e3) | Stricter than its first form, but for 1 KiB at 100 bytes a second, which a reader does get | It fails with the least rate taken out |
| a test's host is silenced before its other fetch begins (0445ab1) | The same assertion, and no order of events that mattered is lost | |
| a seat is followed back once, not twice (2e5dc14) | The second copy of the rule could never apply | |

The rest of "Still loose" stands: totals cannot be compared slot by slot while `status` gives only totals.

`quorum/failure.go` stops, for good, the goroutine on which etcd would have ended the process, so nothing that rests on the failed write is
acknowledged. It has one gap. etcd's goroutines begin just before `started` is set, and a fatal error of theirs in that moment is a panic
that nothing recovers. That ends the process, as before the change, and loses nothing.

### The rounds after those fixes
| build | seeds | the machine, of 32 cores | kept every promise |
|---|---|---|---|
| 0fcace6 | 9001 to 9010 | shared with the race tests and the simulator, at a load of about 285 | **3 of 10** |
| 01d1a37 | 9101 to 9110 | nearly quiet | 10 of 10 |
| 63a4844 | 9001 to 9010 again | quiet | 10 of 10 |
| 63a4844 | 9201 to 9220 | seven seeds at once, and nothing else | **18 of 20** |

The third row says only that load matters. It clears none of the seven failures, and nothing was fixed for them. None gave a wrong byte or
lost a file.
- 9001, 9002, 9003 and 9005 broke `progress`, and 9002 `repaired` too. In 9001 and 9003, whose logs we read, all keepers lost their sessions
  of 2 s every few seconds.
- In 9005, 9006 and 9008, a host that stalled or trickled kept its seats past the deadline, and in 9008 `status` did not warn. That fits
  [probes that do not count in a storm](what-the-simulator-found.md), but we have not shown it.
- 9009 broke `readable`, `not-robbed` and `repaired`. Its reads began to fail ten seconds after every keeper's disk was emptied, during a
  flood. It is not diagnosed. Beside 16 and 48 busy loops on its four cores, its reads did not fail again. `not-robbed` broke both times, at
  the host of `host-slow`. That host's delay is up to 0.7 of a grace, and is added by the drill's own starved process. In a third run, with
  debug logs, calls to such hosts timed out after a whole grace, so keepers did see a silence. That run passed without the loops. The record
  does not say how late a slow host really was, and we changed neither the checker nor the product for it.

The two failures of the last row are neither diagnosed nor fixed.
- **9219 broke `kept` and `trash`.** A host freed one slot of an acknowledged file, with no successor and no trash. The slot was rebuilt 16
  s later, and every read was right. That host had been stalling since before the slot came, so it may never have proved it. If so, the
  question is whether a slot that is listed but unproved may be freed. It could be, by an upload that failed during the seal or by the seal
  after a failed one, and [now cannot](a-host-keeps-what-it-has-proved.md#the-second-design-tagged-headers). We have not shown that this was
  the cause: the record is gone, and one more run of the seed on the old host passed. Another explanation fits too (by reading). A try fails
  at the stalling host, whose seal rightly frees its unproved slot. The other slots are kept, so the file is listed and made whole, and a
  later store is acknowledged on that copy. The checker would count the freeing, since it does not ask whether the acknowledgement came later.
- **A later run of 9009 broke `kept` in the same way, and its record points to the checker.** The file had a whole copy from before the
  catalog was lost. A second store sent a new copy, and was acknowledged at 73.9 s. Of two whole copies the checker takes the newer for the
  acknowledged one. But the seal at 78 s omitted that copy, and a keeper listed it only at 79.1 s, from the shelves. So it had not been
  committed, and the store was a duplicate of the old copy, which the seal did not touch. Two hosts rightly freed uploads that they had not
  proved. That last step is an inference: the record has neither proofs nor the hosts of an acknowledgement. The checker needed the latter to
  tell.
- **So the record now has them.** The client and the gateway name the copy in each acknowledgement: group, offset and hosts. The checker's
  guess is gone, and `placed` holds each named host to its own slot. A slot that was freed and made again before its copy's first
  acknowledgement is no drop, which covers the second explanation of 9219. The old records name no copies, so they cannot be judged again.
  In a new run of 9009 on processes, the disks bore out all 2,404 acknowledgements, and every promise was kept.
- **9208 broke `repaired`, `liars-caught` and `warned`.** Five slots on a host that garbled its replies were lost for the last 42 s of the
  run, and `status` did not warn. It did not recur in four more runs, or in over 150 simulated seeds with its faults. Reading found
  [four ways to overlook such a host](a-keeper-reads-for-itself.md#what-a-storm-excuses), which are fixed: a storm stopped routine probes, a
  routine probe could pick a hole to read, a complaint was dropped if the catalog refused to record it, and the loss was dated from the
  host's last proof. We have not shown that any was the cause. One of those runs broke `not-robbed` by the checker's fault: it did not see the
  hole in a shelf whose slot a seal had freed just before the file was listed.

The simulator at 63a4844 passed 99 of seeds 1001 to 1100, and the first 20 replayed. In 1088 (`settled`), two shelves were each given again
and again to a rebuilder that claimed progress for 15 minutes a try, far beyond the shelf's size. That was
[fixed later](a-turn-for-each-shelf.md).

### A fourth reading, of the changes that the simulator's seeds led to
A model that had written none of them took every change to a check since f0f747d, and tried to get a true fault past each new excuse. In
each case the old check was wrong, or the change was stricter. Four excuses were wider than their reasons. Five new test cases show that: each
is a true fault that the checker passed, and now fails.

| change to the checker | outcome |
|---|---|
| `not_found` for a file that only a lying keeper took, and that was erased (c1eb9c5) | **Too loose.** It also excused a fetch from before the erasure, and a slot that had only rotted. Now every slot must be gone by the fetch |
| a copy may be retired for an older one (6759650) | **Too loose.** One retirement could excuse both copies from repair, one after the other. The count in `status` must now rise while the copy has too few slots |
| a slot that a seal freed is a hole (63fda01) | **Too loose.** A slot that left with its whole shelf did as well, and so excused that shelf's move. It must now go before the shelf |
| an abandoned slot that comes back from the trash may stay (1b6142b) | Sound by the rule that a host finds its slots on its disk, but **too loose:** the slot could be overdue already. It now has the same limit as at a restart |
| an acknowledgement names its copy (8ca2147), which replaces the guess of cb11a04 | Stricter. Its one excuse is for a slot that the acknowledgement did not rest on. A host that frees a proved slot of a file which is not yet acknowledged is left to the shelf's own tests |
| an older copy stands for a dead one that the catalog has lost (d2fb3d3) | Sound: the older one must have k slots at that report, and is judged itself |
| a seat is followed back to a shelf that a copy of the keepers ordered (4e8af3d) | Sound, and the next move is now judged. The move back was never judged, and still is not |
| a duplicate is no sign that there was room (e93e400) | Sound. A swarm that takes no new file at all breaks `progress` |
| 94636c7, 0b2a148, c922485 and 9c0183d | Stricter, as the third reading says |
| the storm on the one record (92ace1f), and its polls (64b6c5a) | As strict. A slot is still dated as healed at the end of the poll, so a quicker poll cannot make the heal time look better. Wrong bytes fail a restore even if it was stopped |

These changes to faults and unit tests were only read, and no mutation was tried against them.

| change | outcome |
|---|---|
| wider faults (903d1b3, 187541c, 9b59ead, 63dfdc8, b18d48c, 07fcbc6, 0e24dc9), a panic that fails a seed (9f945e7), and a cut of no hosts that cuts nothing (a80d92c) | They add no excuse |
| 72b78a1, fe7709b, 61a27e0 and c62f560 | The assertions are as strict, or stricter |
| a storm excuses a host once (66c2d88) | The old test expected the bug. One more case changed: a host that was silent during a check is now excused once, where the check had not counted at all |
| repair in turns (05d94c8) | The tests went with their mechanisms. A storm now gets a second host on purpose |
| assignments (3933253) | Two attacks lost their step of unsealing, but still run on an open shelf and on a sealed one. That a silent holder yields only during the scan is a change of rule, and is tested both ways |
| either sentence about a keeper's link may come first (404dac5) | Looser only in the order of two true warnings |
| a fixture takes its inventories after the scan (3843314), and a stray that stays is always sealed (0b2daab) | Changes of rule. The first has its own test of the scan, and the second is tested both ways |
| all keepers work if none is both fit and steady (78e037f) | A change of rule: the old case expected the bug |
| a liar passes on a large reply to a ping (c6ddf01), and a log's attribute is renamed (3bf1d92) | The proxy had broken a test of the link with nothing in the record. No check changed |
| tests that were ported (6625ea7, 9a5e0c4, dfe1921, 0b6715d) | Each has as many assertions as before. We counted them, and did not compare each |

### A fifth reading, of the last changes to checks
A model that had written none of the code read the changes that the fourth reading had made itself, or had left. A *mutation* here is a fault
put into the product, to see whether a test fails. The reviewing model changed no check, so what is loose below is still loose.

| change | was the old check wrong? | outcome |
|---|---|---|
| the test of one broken member of etcd drops packets from 1,200 bytes, not 8,000 (dd7c018) | **No.** It had found a real stall | **Not as strict.** With the fix (62b5a99), the old test still fails 8 runs of 24: the leader stays, and no write commits for 60 s. The new one passes 24 of 24, and fails 8 of 24 without the fix. So it guards the fix, but a wider drop is easier for a leader to notice. A path that passes 2 KiB and drops 8 KiB still stops the catalog, and no test shows that. *Since then* the test has both sizes, and the leader's test write is 16 KiB, not 2: all 96 cases of 24 runs pass |
| a revocation that every disk has lost (1166dc4) | Yes: no node could have known | **Wider than its reason.** It still fails if one running node kept its disk. But three hand-written faults pass: disks that are lost one at a time, over three deadlines; disks lost before the revocation was confirmed; and a keeper with an empty disk that admits the key while every host is down. It also takes any old disk to lack the revocation. The drill probes one grace after it revokes, which leaves little room for the first |
| four excuses narrowed (e07b4a1) | Yes, they were too loose | Stricter. One retirement still excuses both copies if `status` counts it, omits it once and counts it again. A rise that is due to another file also does |
| drops, the pause in bans and cut-short repairs are judged (7b88b35) | They were not judged | Stricter: its new excuse covers only new probes. The pause in bans goes by the share that `status` gives and by the number of bans, so it misses a keeper that gives a share of 0, or swaps one ban for another. A fault of one keeper in three excuses an overrun quota |
| wider faults (12e398f, 6b3d7ea) | | They add no excuse. Only read |
| the probe of chosen hosts stores a larger file (0fb28fc) | Yes: a small file may choose among the open groups | As strict for large files. **Nothing we ran covers a small file whose operator insists.** With that group not marked as chosen, the tests of `keeper`, `intake` and `client` pass |
| a fixture takes its inventories after the scan (3843314) | A change of rule | As strict. Needing only k shelves during the scan fails one test, and needing n−k+1 after it fails 13 |
| a test waits for the warning of slow hosts (89271ff) | Yes: it waited for a wrongful loss | As strict, and it now has a time limit. Only read |
| a label of another code (0740258) | It expected the fault | Stricter. It fails without the fix |
| two tests give their record a date (e373079) | A change of rule | As strict. If recovery writes no date, `TestTheAgeOfAVacantSeatOutlivesItsKeeper` fails |

**Promises that nothing checks.** The reviewing model listed the promises of the brief, the README, the architecture, the threat model and the three
guides, and compared them with docs/promises.md. The five main ones have checks, and every test file that the page names exists. These are not on its list of what no test checks:
- That no store, fetch or repair passes a file's bytes through a keeper. We found no test, and the record has no traffic.
- That connections are TLS 1.3. With 1.2 allowed, the tests of `rpc` pass.
- The two gaps in bold above.
- A tenth of the hosts leaving each day, for weeks, is only in the model. No run has 3,000 operators. A file of 4 GiB is stored only by hand.
- `repaired` follows acknowledged copies alone. Once one is retired, nothing checks the repair of an unacknowledged copy that replaced it.

**Simulator seed 810256** (at eb68835) broke `repaired`, `liars-caught` and `warned`. It is that last case. The code was 4 of 10.
- One store took four tries, and left four copies with the true root. Only the last was acknowledged.
- At 47m34s an exodus left that copy one running host. The first try, in group 84df5525c139, kept four running holders, and was rebuilt
  to ten slots by 53m05s. At 53m45s the keeper retired the acknowledged copy, as its rule allows.
- The first try was repaired from then on, and ended with ten slots on ten hosts. Every fetch after the acknowledgement succeeded, two of them during the exodus.
- So **the file was never without a copy that was being repaired,** and the checker failed a lawful retirement.
- But eight of that copy's ten hosts belonged to leagues, which is more than n−k. They served the file. Had they stopped, it would have rested on the retired
  copies, which were still on their disks and which nobody repairs. The checker counts those hosts as unreadable, so following unacknowledged copies would not alone pass this seed.

The seed still fails.

### The round after the last fixes
Seeds 9301 to 9320 ran once on real processes at cf1cc3d, five at a time on 16 cores. **18 of 20 kept every promise.** Neither failure is fixed, and
no seed was run again. In all there were 27,999 ordinary stores, 205,650 fetches, 1,011 faults of 49 kinds, and 561,132 slots lost.
No fetch returned a wrong byte, no acknowledged file was `not_found`, and no honest host was banned.

| check | cases | broken | check | cases | broken |
|---|---|---|---|---|---|
| `placed` | 43,501 | | `liars-caught` | 46,777 | |
| `true-bytes` | 207,960 | | `one-copy` | 6, in 4 seeds | |
| `readable` | 182,408 | | `not-blocked` | 59 | |
| `repaired` | 561,132 | **2** | `space-back` | 17, in 17 seeds | |
| `overload` | 25,214 | | `bounded` | 1,050 | |
| `remembered` | 204,870 | | `denied` | 760 | |
| `no-quorum` | 4,922, in 7 seeds | | `counted` | 860, in 17 seeds | |
| `kept`, `trash` | 134,725 each | | `warned` | 458 | |
| `not-banned` | 960 | | `settled` | 43,505 | |
| `not-robbed` | 4,453 | **10** | `progress` | 40 | |

Every check applied, though `one-copy` and `space-back` seldom did. The other 39 kinds of fault are not among the defaults, so these runs had no league,
thief, exodus, rollback or full catalog.

- **9303 broke `repaired`: a lost catalog gave two seats back to liars.** A garbling host and a trickling one had lost their seats in one group by 32 s. The group
  also had a false file, whose slots nobody can rebuild, so their shelves stayed as strays. Every keeper lost its disk at 47 s. The liars then got
  those seats again, and kept them until 88 s and 94 s. Good copies of both slots were on other hosts throughout, and every read was right.
  The likely cause, from the code: a later assignment displaces a holder only if its shelf proves every listed file (`recovery/actions.go`), and the
  successors lacked the false file, whose write-off was lost with the catalog. The logs show two strays of that group failing such a proof. No test has confirmed it.
- **9305 broke `not-robbed`: a slow, honest host lost its shelves.** One keeper's packets were being lost one way. That keeper handed the other hosts that it could not
  reach to other keepers, but declared the slow one gone at 56 s, and good again at 61 s. Ten followed shelves moved, and nothing was lost. Simulator seeds
  have shown the same with those two faults. There, the hosts that confirm a silence wait less long than a slow host takes. We have not shown that for this seed.

Both failures were among the first five seeds, while the simulator ran on the machine's other cores and the load average reached 326. It was at most 194
afterwards. That excuses neither. Seed 9302 passed with a repair of 29.1 s, of 30.

## What it cannot see
- A slot that arrives less than a sweep, 200 ms, after its acknowledgement. Hosts that discard slots or answer late turn
  that kind of bug into one that lasts.
- A wrong clock. A power cut and the scrub take the simulator: see docs/promises.md.
- `one-copy` and `space-back` apply about once a seed, since other faults excuse them. Run `--faults client` for more.
- A host that garbles only what it sends to rebuilders is `drill storm`'s.

## A ban with no warning
`TestAHostIsWarnedTwiceBeforeItIsBanned` failed once at 941c78d, and had passed in the two full runs before. The host began to lie before its shelf's packing
list had been proved. The keeper then had it repair that shelf in place three times in half a second, counted a lie each time, and banned it before it had
heard of the first. So one bad shelf can bring a ban. The likely fix is that a holder that has lied in a repair in place is not asked again. It is not made.
