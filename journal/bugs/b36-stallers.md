# B36: a host that stalls, or starves its readers, can keep its seats past the deadline

Status: partly fixed.

## How it showed
- A host served small files and withheld large ones. It kept its large slots for up to three deadlines, and `status` did not warn.
- A host deleted its shelf just after a proof, and from its next challenge on answered pings for only 15 s in each 285. The slot was lost for 34 to 39 minutes.
- A staller that seems slow has 20 minutes to answer a challenge in a storm.

## Cause
Routine probes drew a shelf and a file evenly, and most files are small. A challenge neither starts nor expires while its host is silent, up to a grace of silence is forgiven besides,
and load excuses a slow host. Those excuses delay the rebuild as well as the blame.

## Fix
Each routine probe now reads a stripe that is drawn by bytes, and one that is drawn by files. The further reads after a failed one are drawn by bytes (`audit/routine.go`).

The rest is open. A host that is mostly silent is now [gone in the end](b32-mostly-down.md), but that takes too long after a loss that is already a period old.
The rule that is wanted is to rebuild a shelf whose challenge has been due for a grace, whatever the excuse, and to let its holder keep the seat if it answers before that ends. It has not been built.

## Cost
Routine probes read up to twice as many stripes, and one of them is usually a full one.

## Tests
`TestRoutineProbesReadBothLargeAndSmallFiles` in `audit`. Expected failures: `TestAStallerThatIsMostlySilentIsReplacedInTime` and `TestAStallerThatSeemsSlowInAStormIsReplacedInTime`
in `internal/keeper`, and `TestALateHostThatPassesItsProbeServesAReaderWithNoTimeout` in `gather`.

## Attacked
A second reader found that a steady trickle no longer passes a probe and fails a reader (`TestATrickleThatPassesItsProbeServesAReaderWithNoTimeout`). A host that waits minutes before each reply
still does both, and the excuse of a storm still puts a rebuild past the deadline.

## Known issue
A hostile host that has deleted a shelf can put off its rebuild to about 35 minutes after the loss by going silent between pings, and longer by seeming slow during a storm. One that waits up to five minutes
before each reply passes the keeper's probe and keeps its seats, though only a reader with a timeout waits for it. A file stays readable while at most n−k of its hosts do so, and the admin can revoke a host that `status` keeps warning of.
