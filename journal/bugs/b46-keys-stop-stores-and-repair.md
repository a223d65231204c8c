# B46: keys with no disk stopped all stores, all repair, or a recovery

Status: fixed.

## How it showed
- One key said that its link carried a byte a second, where no honest host had told its own. Every store was refused. Thirteen slow keys did the same beside twelve hosts that had.
- 37 keys claimed 10 Gbit/s and no time for a rebuild. No lost slot was rebuilt in three deadlines.
- 64 keys named shelves that they never described. After a lost catalog, no honest host was heard for a deadline.

## Cause
The typical link was a median by key. Admission capped every host's link by it, and repair passed over hosts that were far below it.
Any key could hold one of the 64 places for inventories for a deadline.

## Fix
- The link that admission, shelf sizes and turns go by is the median by proved shelves, or by machines while there are none (`placement.Link`).
  Hosts with no shelf add at most a hundredth to the swarm's capacity, and do not lower the size of shelves.
- A host that has no seat, and has shown no signed label, has two graces for its inventory. Such hosts share half of the places,
  and each machine's second comes after every machine's first (`recovery/unproven.go`).

## Cost
A swarm that is full gains capacity from new hosts only as they are given shelves. After a lost catalog, half as many hosts begin their inventories at once.
Keys on many subnets can still delay a host with no seat, by two graces for each 32 subnets that were in the queue before it.

## Tests
`TestKeysMoveNoFigureOfTheHonestHosts` and `TestStrangersCannotHoldUpARecovery`.

## Attacked
A second model reran the three cases of slow and boasting keys on real processes, and saw the tests fail without the median by shelves, and without the limit on unproven inventories. Nothing broke.
