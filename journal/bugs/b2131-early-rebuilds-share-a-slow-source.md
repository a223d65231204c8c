# B2131: rebuilds are late if a file has only k sources, and their links are slow and unequal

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
`TestRebuildsThatAreLeftWithASlowSourceTakeTurns` in `internal/keeper/tests/repair`.

## A second case
A model that tested the fix found that it did nothing if the slow source was the only host that stated its link. The planner's typical link was that of the holders that answer, and of the two that were left, the slow one set it.
`bottleneckOf` wants a source that is slower than typical, and found none.

## The attempt
a9bbafb5 let a loss lower that figure no further than to the link of a typical machine that answers. It was undone, as a model that tested it found it worse than the bug.
With both survivors slow, one slot came back and the others stalled. By reading, rebuilds take turns only while a group has k sources, and after that they were timed for a quick link and given up.

On real processes, with 2 of 6, six free hosts, a deadline of 90 s and four holders killed, a file of 3 MB was whole after:

| | without it | with it |
|---|---|---|
| one survivor at `--up 500kbit` | 148 s | 77 s |
| and the keeper restarted 25 s later | no slot was back after 202 s | 84 s |
| both survivors at 503kbit | 117 to 159 s | 3 of 6 slots after 300 s |
| both at 1.3mbit | 48 and 52 s | 219 and 222 s |

0.1.0 is late in the first case too, and took 41 and 53 s in the last. To take turns whenever the k-th fastest source is slow mended only the last case, in one run of each.

## The second fix
The timing of rebuilds is left alone. A source that passes for typical is a bottleneck all the same, if another source and most hosts have over four times its link, or no limit. Rebuilds then take turns at it.
If all sources are slow, nothing changes. The table's runs on real processes were not repeated.

`TestRebuildsTakeTurnsAtASlowSourceThoughNoOtherHostStatesItsLink` in `internal/keeper/tests/repair` was the expected failure. `TestAFileIsRebuiltInTimeThoughAllOfItsSourcesAreSlow` fails with the attempt, and passes now.

## What is left
A model that tested the second fix ran the table's cases on real processes, once each. One survivor at 500kbit took 66 s, or 90 s with the keeper restarted, and both at 503kbit took 91 s.
It then gave the quicker survivor a modest link too. With the slower at 500kbit and a deadline of 90 s, the file was whole after:

| the quicker survivor | seconds |
|---|---|
| 2.2mbit, at a525e4b3 | 80, 209, 233 |
| 2.2mbit | 89, 95, 99, 179, and once 2 of 6 slots after 237 |
| 2.2mbit, with [an attempt](../unmerged/b2131-attempt.patch) | 61, 83, 107 |
| 5mbit | 47 |

By reading, the median of two holders is the quicker one, so the slow source does not pass for typical, and the second fix does not apply. The turn is timed for the quicker link, and three rebuilds share the slow one.
The attempt uses the short turn there too. It was not kept: a test of this case failed in five runs of five with it.

Expected failure: `TestRebuildsTakeTurnsAtTheSlowerOfTwoSlowSources`.

## Known issue
If a file is down to k holders, and they have slow and unequal uplinks, its repair can take several deadlines. Raise `--up` on the slowest, or bring back another holder.
