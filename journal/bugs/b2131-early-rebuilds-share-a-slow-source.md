# B2131: rebuilds that began before a group was down to a slow source all shared it, and were late

Status: partly fixed. Effect: repair.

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

## What is left
A model that tested the fix found that it does nothing if the slow source is the only host that states its link. With 2 of 6, a deadline of 90 s and a source at `--up 500kbit`, a file of 3 MB healed after 106 s or more, in five runs of five. Release 0.1.0 is late too.

We traced one run. `placement.Link` goes only by the links that are stated, so the planner's typical link was the slow host's, 62,500 bytes a second. `bottleneckOf` wants a source that is slower than that, and found none.
Two first moves shared the link, and after 51 s four extra moves joined them. The file healed after 110 s.

A fix could count hosts that state nothing at `AssumedLink`. We have not built it: that figure sets every turn of a repair, and there was no time to test it.
Expected failure: `TestRebuildsTakeTurnsAtASlowSourceThoughNoOtherHostStatesItsLink`.
