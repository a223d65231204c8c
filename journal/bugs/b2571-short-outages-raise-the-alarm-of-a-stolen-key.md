# B2571: `status` suspected a stolen key after short outages or disk errors

Status: fixed.

## How it showed
Found on real processes by a model that checked the promises, with 12 hosts at 2 of 6 and a grace of 10 s. Four hosts were killed for 7 s, and then four others. Of 90 shelves, 33 and 41 went to the trash, and `status` warned of a surge of drops with all well (P48).
It also warned after hosts were away while there was no quorum, and after three hosts' reads failed for 40 s. No file was harmed. Release 0.1.0 warns too.

## Cause
The fix to [B1904](b1904-outages-passed-for-a-theft.md) excuses only the drops of hosts that were given up as gone. Early rebuilds that are called off, stopgap copies and unreadable shelves are dropped by hosts that never were.

## Fix
The warning rests on evidence, and the threshold and the count of forfeited seats are deleted. Keepers sign a drop only for a label that its seat has fenced out for good. So a signed drop of a label that still has its seat was ordered by someone else.

- A host keeps the last 32 orders that it obeyed, each with its highest mark at the time (`host/drops.go`). A host that trashes its own shelf has no order to show.
- When a ping shows that its trash has changed, its keeper asks for their labels, and for the order of any that is seated (`keeper/trash/foreign.go`).
- The finding is saved in the host's record. `status` names the signing key until `untrash`, or for a week. One shelf is enough, where it took a fifth of them.
- An order is ignored, and so is a saved finding, if the catalog has lost history since that mark. A restored catalog may have ordered the drop itself, and so may a copy of the keepers.

The first trial looked for seated shelves in the trash at each inventory. That comes once a period, and by then a repair may have moved the seat, after which the drop looks like any other.

## What sets off no alarm
A thief who first moves the seats in etcd, or erases the finding there. It could hide from the count in the same way. Also one who makes the catalog seem old by signing a mark, though the keepers then log and warn of that,
and one who follows its drops with 32 harmless ones on each host before a keeper asks. After a lost catalog, a dishonest host that wins its old seat back can raise a false alarm with an old order.

## Cost
A file of up to 60 KB is written at each handover, and the keeper makes one small call. `drop_surge` and the alert `DropSurge` keep their names.

## Tests
In `keeper/tests/trash`: `TestDropsAfterShortOutagesAreNoSurge`, `TestATheftIsWarnedOfAfterItsRepairAndARestartUntilTheAdminActs`, `TestATheftWhileNoKeeperRanIsWarnedOfThoughItsHostsHaveRestarted` and `TestADropThatARestoredCatalogHasForgottenIsNoTheft`.
In `keeper/trash`: `TestOnlyAKeepersOrderToDropASeatedShelfIsEvidenceOfATheft`. On real processes: `TestEveryFileComesBackAfterAStolenKeySendsItToTheTrash`.
