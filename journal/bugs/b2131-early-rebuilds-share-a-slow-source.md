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

## A second cause
A model that tested the fix found that it did nothing if the slow source was the only host that stated its link. The planner's typical link was that of the holders that answer, and of the two that were left, the slow one set it.
`bottleneckOf` wants a source that is slower than typical, and found none.

A loss now lowers that figure no further than to the link of a typical machine that answers (`rebuildLink` in `keeper/view`). While all holders answer it is as before, so hosts that hold nothing still cannot raise it.
We did not count every host that states nothing at `AssumedLink`. That would miss two slow survivors, and would change networks that have lost nothing.

On real processes, with 2 of 6, six free hosts, a deadline of 90 s and a source at `--up 500kbit`, a file of 3 MB healed after these times. Each is one run.

| | before | now |
|---|---|---|
| four holders killed | 148 s | 77 s |
| and the keeper restarted 25 s later | no slot was back after 202 s | 84 s |

It costs two more medians in each count of the hosts. The tests are `TestRebuildsTakeTurnsAtASlowSourceThoughNoOtherHostStatesItsLink` in `internal/keeper`,
and `TestALossLowersTheLinkOfRebuildsOnlyAsFarAsTheMachinesLeftAreSlower` in `view`.
