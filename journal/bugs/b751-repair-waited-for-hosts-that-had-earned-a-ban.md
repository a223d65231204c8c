# B751: a repair waited for older hosts that had earned a ban, while an honest host was free

Status: fixed.

## How it showed
Found by the simulator: seed 103354 at 6c635dc, traced by a developer who wrote none of the code at fault. Five hosts forged their proofs. One was banned, and the bans of four waited for the admin.
Two seats stayed lost for over an hour, to the end of the run, though an honest newcomer was free to take them (P4). `status` warned.

## Cause
Newcomers had n−k seats of those groups. They get one more only if no older host fits that has yet to be tried for the seat. The forgers were older hosts, and fitted.
But each failed one of some two hundred other shelves as soon as it was asked, and was backed off again, so it was never tried for these.

## Fix
A repair does not wait for a host whose ban is waiting (`mayAddNewcomer` in `keeper/repair/planner/search.go`). It would not have waited for that host once banned.

## Cost
If hosts earn bans through a fault that is not theirs, and no other older host is free, a lost seat may go to a newcomer that would else have gone to one of them later.

## Tests
`TestARepairDoesNotWaitForAnOlderHostWhoseBanWaits` in `keeper/repair/planner`. It also holds that any other older host is still waited for. With the fix added to 6c635dc, the seed passes.

## Attacked
Read by a model that wrote none of it, and not run on real processes. Its test fails without it. No way was seen for newcomers to gain by it: the limit is loosened only if every older host that fits has earned a ban,
and those hosts are still drawn under the same limits as before.
