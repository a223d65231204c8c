# B2462: if a backup of the keepers has run and the catalog is then lost, an honest host can be replaced by an earlier one

Status: open. Effect: repair.

## How it showed
Found by the simulator: seed 172611 broke `not-robbed` (P33). No slot was lost.

## Cause
A copy of the keepers gave a seat to a new host, and the true keepers took that move over. The first holder handed over its shelf, and put it in the trash. The catalog was then lost.
Recovery brings a shelf with no packing list back from the trash, since only its proofs show its files, and does so under its old assignment (`bringBack` in `keeper/recovery`).
Assignments rank by generation, and those of two catalogs that ran at once are in no order of time. So the old one won.

## Why it is open
No fix was built. To bring the shelf back with no assignment would also take the assignments from a whole group that a stolen key has sent to the trash, which recovery seats by them.
The host would have to tell a keeper that the shelf has been handed over, and keep that through a restart. That changes its format.

## Tests
Expected failure: `TestAShelfThatComesBackFromTheTrashDoesNotDisplaceItsSuccessor` in `internal/keeper/tests/members`. With both assignments in one generation, the successor keeps its seat.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It does not hold: `bringBack` could wait for the scan, and use an unassigned label where a live successor has proved the seat. So the bug stays open.

Once the shelf is back from the trash, the two hosts show assignments from two catalogs that ran at once, and nothing on either disk says which came last. The same two disks arise if the first holder is the true one.
A keeper could remember that it had brought the shelf back, but not through a restart or a change of the host's keeper, and the group may have no record yet in which to note it.
So the host must keep that fact, which is a new format. The harm is one needless move, after keepers were run twice against the runbook, and no slot is at risk.

## Known issue
The host keeps its shelf until it has challenged the one that has the seat. Never start a backup of the keepers beside them ([B21](b21-second-catalog.md)).
