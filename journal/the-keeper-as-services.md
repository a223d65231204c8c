# The keeper as a set of services

- **Problem.** The keeper was one object with 333 methods, each of which could reach all its state. The 41 packages lay in one list.
  Its recovery had lost data, and nobody new could change it safely.
- **Options.** Write the keeper again, or move its code unchanged into packages and change the rules afterwards, one commit each.
- **Choice.** Move it unchanged. The simulator's checksums then show that a move did nothing else.
- **Figure.** The `Keeper` type has 9 methods, and the largest service 52. The product did not get smaller: cutting the keeper up added 920 lines.

## The problem
An outside reader counted 197 methods and 12 kinds of lock on the keeper, and about 85 words in the code that the glossary lacked. The
fixes for lost files and stalled repairs then took it to 333 methods. No part of it could be built in a test without all the others.

## The order of the steps
A seed of the simulator ends with a checksum of every event in the run. It changes if two goroutines run in another order, so it is a much stricter test of a
refactoring than the unit tests are. The steps were therefore cut so that those that change the order of work are small, and the large ones change nothing.

| step | commit | checksums of seeds 1 to 12 |
|---|---|---|
| give pings, challenges and inventories their own state for each host | 0b6715d | change: the order of work within a tick is another |
| sort the packages into `format`, `system`, `rpc`, `api`, `host`, `keeper` and `app` (812 files) | 9cd5167 | the same |
| cut the keeper into services (185 files) | dfe1921 | the same |
| name the timers in one file | 86e2a53 | not compared |
| let an offer take a list | 9a5e0c4 | change: it is another protocol |

The changes of rule that followed have their own entries: [recovery](a-shelf-keeps-its-assignment.md), [formats](formats-that-can-grow.md),
[the catalog's copy on disk](saving-the-mirror.md) and [the rules of hedging](hedging-rules.md).

## Choices
**Services call each other directly, in one order.** The other way is an interface for each neighbour, so that a test can fake it. Those
interfaces would each have had one implementation, and the tests would have checked the fakes. A test builds the real services below the one that it
tests (`keepertest`), which is quick on fake time. Five calls go up the order. They are function values that `keeper.New` sets, and so are all in one place.

**More services than were proposed.** The proposal had six: members, audit, intake, repair, recovery and report. Those six call each other in a circle.
Repair needs handovers, a handover needs an inventory, and recovery orders handovers. Intake and recovery both put packing lists on shelves.
The shared parts became `handover`, `groups`, `generation`, `trust` and `load`, below their users.

**Services embed a `node`,** which has the settings, the catalog, the client and the current view. Passing each of those apart would make plain what
a service can touch, and would add four fields to each of fifteen. The cost is that any service can write to the catalog. Each write is conditional, so this
is a matter of reading the code and not of safety.

**Timers are methods of the deadline,** such as `Deadline.AnswerLimit`. Before, a timer was an expression such as `Grace()+3*Beat()` where it was used, and two that had to be equal
were equal only by care. They now have a name and a sentence each in `settings/timers.go`. That there are about sixty is a finding in itself: naming them removed none.

**An offer is a list.** Small files used to be sent as one leading file with others attached, under other rules, in three messages. Now one
file is a list of one. A batch that mixes new files and duplicates no longer sends one kind back. The change is 702 lines added and 671 removed.

## A new reader
A model that had never seen the project was given the repository at 705077c, and read neither the architecture nor the journal at first.

| | result |
|---|---|
| a store, from `intake`; a repair, from `repair` | right, from that folder. The order of repairs was in `seats` |
| a proof, from `audit` | right. The penalties and times were in `judge` and `settings` |
| a recovery, from `recovery` | right, but the model could not check the eight cases of `winsSeat`. Each now gives its reason |
| where to dismiss a host for three stalls | found the table at once, and then that two other places worked dismissal out again. They now ask the table |
| where to repair the oldest group first | the right function, at the second look |
| where to warn of a nearly full quota | the right function, at the first look |

The reader listed 31 stumbles. Two were statements in the README that were no longer true, and two were words with three meanings, "stall" and "turn". Left as they were:
the loop that waits for a challenge's answer, which has seven conditions; the stage `Indexed`; and "turn" in `intake` and the planner, where it means one's turn.

## What failed
The product was meant to come out smaller. These are its lines, without tests, the drill and the simulator:

| | lines |
|---|---|
| before the last fixes of losses and stalls (f0f747d) | 49,357 |
| after those, and the folders (9cd5167) | 50,654 |
| after the services (dfe1921) | 51,574 |

A service costs about 60 lines that do nothing: a package comment, imports, a type and a constructor. Formats that can grow, and comments that an
outsider can follow, cost more than the merged mechanisms saved. Lines could have been won back by writing more densely, which was the fault that we set out to fix.

## Speed before and after
The old and the new commit ran in turn, three times each, on a quiet 32-core machine. Each ran its own drill, and the figures are in the order of the runs.
"Before" is f0f747d. `drill files` and the storm show no difference that three runs can tell from chance. **`drill scale keepers` failed on both commits at its default share, and was worse after.**
With the drill's labels corrected and the share doubled for both, eight keepers were as fast as before, and **a lone keeper about 5% slower.**

**`drill files`,** against 413255b. The first run before was on a cold machine.

| | before | after |
|---|---|---|
| small stores a second | 712, 811, 749 | 807, 705, 737 |
| their CPU-seconds | 41.3, 29.6, 30.9 | 31.0, 32.8, 31.3 |
| small fetches a second | 3,328, 3,546, 3,690 | 3,474, 3,263, 3,677 |
| large stores, MB/s | 173, 197, 189 | 201, 185, 181 |
| their CPU-seconds a GB | 30.0, 16.0, 15.8 | 16.4, 16.5, 16.6 |
| large fetches, MB/s | 1,575, 1,482, 1,542 | 1,636, 1,555, 1,463 |

**`drill storm`,** against a252f95, with seeds 1, 2 and 3. The drill was rewritten in between, but [its figures mean the same](one-drill.md#is-it-the-same-storm),
and a seed gave both the same files and victims. All six runs passed, with no failed fetch and no honest host banned or robbed.

| | before | after |
|---|---|---|
| heal time, s | 9.8, 10.3, 9.7 | 10.1, 10.3, 10.3 |
| median heal, s | 8.7, 7.0, 8.6 | 8.2, 8.4, 8.5 |
| wire bytes a lost byte | 3.06, 2.98, 2.86 | 3.01, 2.87, 3.10 |
| fetch p99 in the calm, ms | 173, 188, 220 | 218, 136, 149 |
| fetch p99 in the storm, ms | 1,281, 679, 285 | 698, 473, 1,093 |
| the same, as times the calm | 7.39, 3.61, 1.30 | 3.19, 3.46, 7.31 |
| slowest restore, share of its link | 0.81, 0.74, 0.94 | 0.80, 0.85, 0.79 |
| stores acknowledged | 1.00, 0.86, 1.00 | 1.00, 1.00, 1.00 |
| CPU-seconds in the storm | 60, 63, 63 | 62, 63, 75 |

A phase has 48 to 84 fetches, so each p99 is about the slowest one. The last run after had to wait for its virtual cores: 22 s in all, against 4 s or less.

**`drill scale keepers`,** against a252f95, with the same seeds. **All six runs failed,** so there is no figure for eight keepers against one. This machine checks half as
many proofs in a CPU-second as the one for which the share of 7% of a core was chosen, and there the drill [fails at 3%](scale-of-the-first-release.md#the-counts-measured).

| | before | after |
|---|---|---|
| one keeper: seconds to write the shelves and find them all | 3, 4, 4 | 20, 16, 16 |
| one keeper: sessions lost to its own work | 0, 0, 0 | 0, **1, 1**, which ended those two runs |
| one keeper: proofs a second | 3,287, 4,059, 4,023 | 4,088 |
| one keeper: proofs in a CPU-second | 46,963, 58,009, 57,196 | 58,132 |
| one keeper: lag, s | 7.8, 7.1, 6.1 | 12.2 |
| eight keepers: seconds to write and find | 11, 10, 10 | 41 |
| eight keepers: sessions lost | 3, 5, 2 | not counted: one keeper had none at a report |

The drill writes its hosts' shelves itself, and its labels were not [assignments](a-shelf-keeps-its-assignment.md), as a real holder's now are. To see whether that
was the cause, we ran the lone keeper's first timing in five builds, six times each, with ten swarms at once on the machine:

| build | seconds to write and find | runs that lost a session |
|---|---|---|
| f0f747d | 9, 7, 3, 4, 5, 4 | 0 |
| a252f95 | 23, 22, 19, 18, 20, 17 | 1 |
| with `Assigned` set in the drill's labels | 9, 7, 4, 5, 5, 4 | 0 |
| without the extra probes after a keeper's start | 22, 21, 19, 17, 19, 17 | 0 |
| with both changes | 8, 7, 4, 4, 4, 3 | 0 |

So the labels explain the slow start, and the probes, which were our other guess, do not. The labels probably explain the lost sessions too, since the keeper that
lost one was still dropping shelves while it was timed. One loss in six runs is too few to show it.

**`drill scale keepers --share 0.14 --for 12s`,** against 5b3c631, whose drill writes assignments, with the same seeds, on a quiet 32-core machine.
**The share was doubled for both commits,** because neither gave a figure for eight keepers at 7%, and this processor had checked half as many proofs in a CPU-second.
Each timing was also cut from 30 s to 12 s for both, to fit the time that we had. Both changes make the drill easier, so these runs compare speed and nothing more.
**The failure at the default share stands:** the default is unchanged, and 5b3c631 was not run at it here. These six runs are all that we made with these flags, and all ended without an error.

| | before | after |
|---|---|---|
| one keeper: seconds to write the shelves and find them all | 3, 4, 4 | 3, 3, 3 |
| one keeper: proofs a second | 13,595, 13,290, 13,399 | **12,368, 12,690, 13,277** |
| one keeper: proofs in a CPU-second | 97,429, 95,471, 95,726 | 88,643, 90,893, 95,036 |
| one keeper: proofs made in a host's CPU-second | 17,889, 18,339, 18,348 | 17,196, 18,114, 18,587 |
| one keeper: lag, s | 3.2, 0.7, 2.7 | 0.5, 3.5, 3.5 |
| one keeper: % of its share used | 99.7, 99.4, 100.0 | 99.7, 99.7, 99.8 |
| eight keepers: seconds to write and find | 10, 11, 12 | 10, 11, 12 |
| eight keepers: proofs a second | 85,164, 75,466, 71,345 | 84,359, 70,293, 76,027 |
| eight keepers: proofs in a CPU-second | 76,867, 67,914, 64,495 | 76,180, 63,280, 68,532 |
| eight keepers: proofs made in a host's CPU-second | 15,727, 13,911, 12,878 | 15,868, 13,234, 14,437 |
| eight keepers: lag, s | 3.6, 4.3, 4.3 | **4.2, 5.4, 4.8** |
| eight keepers: % of its share that the idlest used | 95.9, 97.7, 95.4 | 97.6, 97.6, 98.2 |
| eight keepers against one, times | 6.26, 5.68, 5.32 | 6.82, 5.54, 5.73 |
| sessions lost to the keepers' own work, or again after the pause | 0, 0, 0 | 0, 0, 0 |
| the whole run: CPU-seconds | 568, 539, 547 | 488, 504, 492 |
| the whole run: seconds waited for virtual cores | 5, 64, 75 | 11, 65, 39 |

The slow start is gone. The median rate of eight keepers is within 1% of what it was, and their median lag is half a second longer. The lone keeper's median rate is 5% lower, and every run after
was slower than every run before; we have not looked for the cause. A slower lone keeper also raises the ratio, and **no run of either commit reached the bar of 7 times.**
The rate of eight was lower in the runs that waited longer for their cores, so a small difference there would not show.

At twice the share, the old commit's lone keeper checked 96,000 proofs in a CPU-second, against 57,000 at 7%. So the processor may not be the whole reason for the low figure at 7%:
a keeper's fixed work takes more of a small share. The two sets of runs were made at different times, perhaps on different hardware, and cannot separate the two causes.
