# B2131: rebuilds that began before a group was down to a slow source all shared it, and were late

Status: fixed.

## How it showed
A model that ran the test of [B1421](b1421-a-slow-last-source-stopped-repair.md) saw it fail in three runs of 171 (P4). With half of the hosts stopped a beat and a half after the others, it failed in three of three.

## Cause
A slow source served one first move at a time, but that was decided only when a move began. Hosts that go together are missed over a beat or two, so five rebuilds began while the others still seemed to be sources.

## Fix
Moves under way are held to the same rule (`noteNewBottleneck` in `planner/lastsources.go`). One goes on, and the others are called off with no blame, unless they are half done.
At first they were resumed at once, as their hosts' statuses still showed the orders. Their seats now wait for four beats.

## Cost
Up to half of each of those rebuilds is wasted.

## Tests
`TestRebuildsThatAreLeftWithASlowSourceTakeTurns` in `internal/keeper`.
