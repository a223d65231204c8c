# B273: lost slots were rebuilt onto hosts that were known to be mostly down

Status: fixed.

## How it showed
Found by the simulator: seeds 71277 and 71278 at 1f399a5, traced by a developer who wrote none of that code. A host that had lost its seats for being mostly down took seats again within seconds of each return, and
was gone again a minute later. Seats went round such hosts. Each time `status` showed the slots as repaired and dropped its warning (P4, P46, P47).

## Cause
A host that is gone and has seats must work off some downtime before it is good again. One with no seats is good as soon as it joins, and the planner did not look at its downtime.

## Fix
A host whose saved downtime is within a grace of the limit is given no new seat, unless the group is down to k slots, where any disk is better than none (`hasRoom` in `planner/search.go`).

## Cost
If such a host is the only one free, repair waits until it has answered for five to eight minutes. One absence, however long, does not bring a host to that downtime, unless its keepers keep restarting.

## Tests
`TestALostSlotIsNotRebuiltOnAHostThatIsMostlyDown` in `keeper/tests/members`.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, a mostly-down host that had room got no seat in eight returns, and got one 5 s after it stayed. One that was full got a seat at once: [B311](b311-a-full-host-that-is-mostly-down.md).
