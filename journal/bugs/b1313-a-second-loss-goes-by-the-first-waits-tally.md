# B1313: if the catalog is lost again before `end-wait`, stores wait for hosts whose seats have since moved

Status: fixed.

## How it showed
Found by the simulator: seed 40223 at 9345cde, with B1310 fixed, broke `progress` (P28). The keepers went back to old disks while most hosts were away, and their seats had moved to the few that were left.
Five hosts with over half of the seats in the tally then left for good, and their seats moved again. The wait had not ended when the catalog was lost a second time. No store was taken for 80 minutes, until the admin ran `end-wait`, as each refusal and `status` advised.

A restart forgets the same. In seed 50106 at 2e387c5, five hosts with 41 of the tally's 72 seats died or were expelled during the wait. The restarted keeper had never heard them, and refused stores.

## Cause
Stores went by the seats of the last complete catalog, which a tally keeps until a wait ends.

## Fix
They go by the [witnesses](../witnesses-of-each-write.md), who are replaced during a wait too. The tally passes them on to the next catalog.

## Tests
`TestARestartInARecoveryDoesNotMakeStoresWaitForHostsThatWereReplaced` in `internal/keeper/tests/witnesses`.
