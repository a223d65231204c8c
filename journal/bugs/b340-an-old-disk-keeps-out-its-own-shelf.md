# B340: a holder with an old disk could not rebuild its own shelf

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, on real processes. A host lost its seat, and later took another seat of the same group. Its disk was then put back from a backup that had its first shelf and not
its second. With n sound hosts running and no other free, the slot was still lost three deadlines later (P4). With an empty disk it healed in a second. Random churn in a swarm of n+1 hosts met it too.

## Cause
A host refuses a second shelf of a group. The planner got round that for a new host, by a handover or by keeping both, but never for the seat's own holder. And the old shelf is not handed over while the group is short.

## Fix
A repair in place names the shelf that is in its way, as any other move does (`inPlace` in `planner/search.go`).

## Cost
None.

## Tests
`TestAHolderWithAnOldDiskRebuildsItsShelfWhenNoOtherHostIsFree` in `keeper/tests/repair`. On real processes the same case heals in 2 s.

## Attacked
By a model that wrote none of it, on real processes. The first case healed in 1 s. Then two runs of random churn, 48 steps in all, at 2 of 4 on five hosts: a host died, and up to two others got back a disk from any earlier step.
Each step healed in 4 s at most, by `stat` and by the disks. Not tried: a host with no room for both shelves.
