# Checking that the gate is as strict as that of 0f04413

The gate, the judges and many fault tests changed after 0f04413. A model that wrote none of those changes read them, up to d630775e. Nobody else has checked the fixes below.

## The gate
Seeds 1 to 540 were drawn by 0f04413 and by dc07ae8c. Each had the same hosts, keepers, load and faults, at the same times. But most now have invitations or the lane code,
so only 133 of the first 500 still ran an open network under their old code. Twenty seeds are replayed, as before.

`.ci/run` and the Makefile were run with stubs in place of the tools, and commands were made to fail, or were killed with their `make` or shell. Three failures passed unnoticed.

| planted failure | outcome |
|---|---|
| the list of the keeper's race tests breaks off midway | new, and fixed |
| `gofmt` fails and prints nothing | as in 0f04413, and fixed |
| `go list` fails | as in 0f04413, and left: only a stub passes when it is given no package |

At d630775e, 23 other planted failures each failed the run. A saved plan could excuse `no-quorum`, `no-keeper` and `names`, and now cannot.

Two things are weaker by choice. A saved plan has 16 schedules in which to show its bug, where it had one. And `TestGuestsTakeNoFileHoweverManyAndOld` does not run under the race detector, though the test that it replaced did.

## Tests and judges
| change | finding | what was done |
|---|---|---|
| reads fall back on hosts | the drill's reads no longer showed that a keeper knew a file | its oldest client and its last reading ask keepers only. `check/` and the stored release still test keepers by `stat` and `verify`, but `check/` no longer tests P29 |
| the fix of [B171](bugs/b171-late-answers-put-off-challenges.md) | it broke P8: an honest host kept 280 of 600 shelves | undone, and the old test is back |
| [B860](bugs/b860-a-shelf-too-large-to-rebuild-twice.md), called a limit | one liar held a shelf of 14 minutes up for two hours, and 16 for seven | now 47 and 102 minutes. It is a bug, with an expected failure |
| B490's test | it left out the case that fails | the old test is back beside it |
| stand-ins in `not-robbed` | it excused a move from one guest to another, or within one invitation | tightened |
| `check/` after `end-wait` | it took `catalog_lost` with no loss | tightened. This has not been run |
| `leftNoTrace`, `half-away` | they match B55's limit and P28's scope | kept |
| `TestABacklogOfProofsStarvesNobody` | the floors fell to 0.05 of a link, from 0.2 for reads and 0.1 for repair | kept, as the price of proofs going first |
| B16's test in `gather` | weaker, but such a file is now refused at the store | kept |

The review also gave [B925](bugs/b925-an-overtaken-order-backs-off-its-host.md) its entry and test. Of P1 to P80, only P4, P17, P28, P52 and P75 have a new scope.

## The fixes of known bugs
Eight scripts on real processes, for B801, B802, B803, B805, B807, B809, B813 and B814, exited 0. A ninth, of 100,000 small files, was too slow for three cores, and passed with 3,000.

The fixes of B801, B803, B804, B805, B807 (turns) and B810 (UPnP) were undone one at a time, and a test failed each time, B801's by hanging. The other tests were only read.
No test covers the collector's limit of B807, or the syncing of a folder on Windows.
