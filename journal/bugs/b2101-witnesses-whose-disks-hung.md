# B2101: witnesses whose disks hung stopped all stores, under a green status

Status: fixed.

## How it showed
A model that tested disk faults found it on real processes (P28, P286). At 2 of 6, eight hosts of 14 were on a frozen file system. They answered pings, and every store failed for three deadlines.

## Cause
Keepers replace a witness that refuses a mark, and wait for one that is silent. A host whose write hung never refused.

## Fix
A host refuses at once while a write of its state has lasted longer than a call may. The test then showed three more faults, which a read-only disk could reach too.
- A witness that had refused was not asked for the answer that its replacement needs.
- It was chosen again after each grace, untried. A new list must now save a mark first.
- If all refused, the list became empty, and stores waited for a grace after the disks had come back. The list now stays.

## Cost
Stores can wait for about a minute, until such witnesses are replaced. A change of the list takes one more round of calls.

## Tests
`TestWritesGoOnThoughTheDisksOfMostWitnessesHang` and `TestWritesGoOnAsSoonAsTheDisksOfAllWitnessesDo` in `internal/keeper/tests/witnesses`.
