# B36: a host that stalled, or starved its readers, could keep its seats past the deadline

Status: fixed.

## How it showed
Found by models that read the code at f0f747d.
- A host served small files and withheld large ones. It kept its large slots for up to three deadlines, and `status` did not warn.
- A host deleted its shelf just after a proof, and from its next challenge on answered pings for only 15 s in each 285. The slot was lost for 34 to 39 minutes.
- A staller that seemed slow had 20 minutes to answer a challenge in a storm.
- A host that waited four minutes before each reply passed the keeper's probe, and failed every reader that had no timeout.

## Cause
Routine probes drew a shelf and a file evenly, and most files are small. A challenge neither started nor expired while its host was silent, up to a grace of silence was forgiven besides,
and load began the grace again. Those excuses delayed the rebuild as well as the blame. And a keeper waited a grace for a read, but a plain `get` only 20 seconds.

## Fix
Each routine probe reads a stripe that is drawn by bytes, and one that is drawn by files (`audit/routine.go`).

A silent host is challenged like any other, and one timer says what becomes of the seat: the time for which the challenge has gone unanswered (`Unanswered` in `judge/schedule.go`).
After a grace the shelf is rebuilt. After a grace and a half the new shelf takes the seat. An answer before the swap ends both, and the holder keeps the seat.
The half is for a host that comes back at the end of its grace: a small shelf is rebuilt in a second, and would win that race. Silence and load now only decide whether the host is blamed for a stall.
A finding also stands if the seat's record has changed meanwhile, as it does whenever a stray is dropped.
One excuse is left. If rebuilds cannot do without slow hosts, which takes more than n−k of a group failed or slow, those hosts keep their seats for three graces, though their shelves are rebuilt after one.
The timer stands still for the keeper's own trouble alone, and [outlives the keeper](b170-restarts-shield-stallers.md).

A reader that cannot do without a late host waits as long as the keeper's probe does, with or without a timeout (`client/locate/search.go`).

Two other ways to the same end are open: [B171](b171-late-answers-put-off-challenges.md) and [B172](b172-a-host-serves-only-keepers.md).

## Cost
- Routine probes read up to twice as many stripes, and one of them is usually a full one.
- A slow honest host whose proof waits for over 7½ minutes in a storm can lose that shelf. It had 20. It is not blamed.
- A dead host is sent up to 64 challenges in its grace. A late challenge is written to the catalog up to nine times, not once, but not while its host is silent within the grace.
- A fetch that needs a host which accepts calls and never answers takes five minutes to fail, not 20 seconds. A timeout still ends it sooner.
- A seat's fault has two new fields in the catalog.

## Tests
`TestRoutineProbesReadBothLargeAndSmallFiles` in `audit`. In `internal/keeper/tests/repair`, `TestAStallerThatIsMostlySilentIsReplacedInTime`, `TestAStallerThatSeemsSlowInAStormIsReplacedInTime`,
`TestAHolderThatAnswersBeforeItIsReplacedKeepsItsSeat` and `TestAHostThatKeepsItsSeatByAnsweringLateServesAReaderWithNoTimeout`. `TestOnlyTheKeepersOwnTroubleStopsTheWaitForAnAnswer` in `judge`.

## Attacked
A model that tested repair, and wrote none of the code, looked with processes for needless rebuilds after a keeper's outage. No seat moved when three keepers were cut off from all hosts for four graces, or when the whole swarm was killed for three, each several times over.
One cost was not listed above. A lone keeper that is cut off from under a third of its hosts for between 1½ and 2 graces replaces the shelves whose challenges fell early in the cut: 8 of 144 seats in three cuts of 1.7 graces, where none moved before.
A longer cut always cost those hosts all their seats. The keeper cannot tell them from stallers that answer probers, and a longer wait would miss the deadline.
The case of the host that withholds large files passes. The tests fail if a silent host is not challenged, if the wait rebuilds nothing, and if a reader does not wait.
