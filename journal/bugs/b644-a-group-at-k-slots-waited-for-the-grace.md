# B644: in a storm, a group that was down to k slots got only one rebuild within the grace

Status: fixed.

## How it showed
A model saw it once, and another repeated it on real processes, in three runs of three. Four hosts of 14 were killed, with 2 of 6, three keepers and links of 4 Mbit/s.
A group that had lost four shelves got one rebuild, and its other three began only when the grace was over, after those of most groups that had lost one (P39).

## Cause
In a storm, a group with fewer than d helpers rebuilds only as many shelves as it takes to have d again, since the rest are then much cheaper. But a rebuilt shelf is no helper until it has its seat,
and that waits for the grace. Meanwhile the free hosts went to groups that were far from loss.

## Fix
A group that is down to k slots does not wait for helpers (`awaitsHelpers` in `planner/round.go`). Its last sources still serve two rebuilds at a time.

## Cost
Until its first new shelf has a seat, such a group rebuilds from k whole blocks, which is over four times the bytes under the default code.
A group with a slot to spare still waits. Each keeper orders only its own groups, and no rebuild is stopped for a more urgent one, so the order across a swarm is not exact.

## Tests
`TestAGroupAtKSlotsWaitsForNoHelpers` in `repair/planner`. On real processes, in three runs, each of five such groups began two or three rebuilds within the grace.
They still got their last shelves among the last, since their two sources serve two rebuilds at a time, and those took 6 to 12 s where most others took 3 to 7.

## Attacked
By a model that did not write it, on real processes, with four hosts of 14 killed at 2 of 6. In one run they came back once two rebuilds of the worst group had begun. In another, those two rebuilders were killed too, and a keeper was restarted.
All files were whole on disk after 6 and 36 s, of a deadline of 60, and no shelf was left over. The default code, and the cost in bytes, were not tried.
