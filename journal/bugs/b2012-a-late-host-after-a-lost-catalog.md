# B2012: after a lost catalog, a host whose shelf had no assignment lost its seat

Status: fixed.

## How it showed
Simulator seed 169 broke `not-robbed` (P8). The group was recovered without that host, which joined 13 s later. Five minutes after that its seat was still vacant, and went to another.

## Cause
By the host's inventories, its assignment gave way to an order to rebuild the shelf while a second copy of the keepers ran. The true keepers sign no assignment during a scan or a rebuild, and had not signed one when their catalog was lost.
A shelf with no assignment is only a source for its vacant seat, and repair drew any host for that.

## Fix
The first move for a vacant seat goes to a host that has shown a shelf for it (`formerHolder` in `planner/round.go`). It must prove every slot, like any other.
Our first try asked only an idle host, and the seed still failed: that old order kept its host busy. In another schedule the host was first drawn for a different seat, which draws now avoid.
We did not let such a shelf take the seat in the scan: it would fence out the true holder of a seat that had only been copied.

## Cost
A liar with an old shelf gets one try at its vacant seat. The seat does not wait for a host that refuses.

## Tests
`TestAVacantSeatGoesBackToAShelfThatHasLostItsAssignment` in `internal/keeper/tests/members`.
