# B744: after a lost catalog, a brief silence can cost a host a seat

Status: open. Effect: requests.

## How it showed
Found by the simulator: seeds 101970 and 102495 at 6c635dc broke `not-robbed`. In each, the keepers and some hosts went back to old disks, and a group that had been open was recovered from its shelves.
One of its holders showed its shelf, and fell silent some minutes later. Its seat went to another host after 80 seconds of silence in one seed, and two minutes in the other (P33).

## Cause
In a recovery's first grace a file joins a list only if more than n−k shelves keep it, so that liars cannot list junk. Here only 3 of 6 did, and 16 of 24. When that grace ended, the group was sealed empty, and gave up its seats.
Seconds later its files were listed, and the shelves that proved them got their seats back. The silent host's seat stayed vacant, and a vacant seat is rebuilt at once.
If the files happen to be listed before the seal, the host keeps its seat.

## What was tried
No change was made. The seal could wait while k shelves are recorded to keep unlisted files, but that is only the hosts' word, so it would need a bound of its own. It would also change the order of a recovery,
on which the finding of lost files rests. The bug only makes a repair come early.

## Tests
`TestABriefSilenceCostsNoSeatInAGroupThatALostCatalogSealedEmpty` in `internal/keeper` is an expected failure. It has not been run on real processes.

## Known issue
After the catalog has been lost or restored, a host that is silent just as the recovery's first grace ends can lose a seat at once, however short its silence. It takes a group that was still open, with k or more of its shelves lost or away.
That costs repair traffic. No file is lost, and the host is not banned.
