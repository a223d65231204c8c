# B1166: short turns at two copies kept a reader from its slow hosts

Status: fixed.

## How it showed
Found by the simulator: seed 277 broke `readable` (P3). A file had two copies, and only one had k hosts running, two of them minutes late. A fetch timed out after 15 minutes.

## Cause
A reader waits for a late host only in its second pass through a file's locations. Hosts kept coming and going, so the first pass had new locations to try for nine minutes.
The second then gave the copies turns that began at a second and doubled, and each turn began the wait afresh.

## Fix
The first pass ends after two minutes if it has given up on a host. The second gives each location a turn that is as long as its wait (`turn` in `client/locate/pass.go`). The same fetch then took 326 seconds.

## Cost
In that second pass a copy whose hosts are silent can take a grace before the next is tried. The reader still leaves it as soon as a keeper knows of a better one.

## Tests
`TestAReaderThatWaitsForALateHostGivesEachCopyAWholeTurn` and `TestNewLocationsPutOffTheWaitForALateHostOnlyForAWhile` in `client`.
