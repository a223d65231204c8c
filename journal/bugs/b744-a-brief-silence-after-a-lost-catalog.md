# B744: after a lost catalog, a brief silence could cost a host a seat

Status: fixed.

## How it showed
Found by the simulator: seeds 101970 and 102495 at 6c635dc broke `not-robbed`. In each, the keepers and some hosts went back to old disks, and a group that had been open was recovered from its shelves.
One of its holders showed its shelf, and fell silent some minutes later. Its seat went to another host after 80 seconds of silence in one seed, and two minutes in the other (P33).

## Cause
In a recovery's first grace a file joins a list only if more than n−k shelves keep it, so that liars cannot list junk. Here only 3 of 6 did, and 16 of 24. When that grace ended, the group was sealed empty, and gave up its seats.
Seconds later its files were listed, and the shelves that proved them got their seats back. The silent host's seat stayed vacant, and a vacant seat is rebuilt at once.
If the files happen to be listed before the seal, the host keeps its seat.

## Fix
An empty group whose keeper has died is not sealed while k shelves are recorded to keep unlisted files (`awaitsFiles` in `keeper/groups/seal.go`). To list the files seals it, with its seats.
That they keep anything is only the hosts' word, so the wait ends after the recovery's second grace. Nothing is repaired in an empty group, so no repair waits for it.

## Tests
`TestABriefSilenceCostsNoSeatInAGroupThatALostCatalogFindsEmpty` in `internal/keeper/tests/recovery` was an expected failure, and now passes. It has not been run on real processes.
