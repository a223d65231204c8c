# B1018: long polls kept their half of a budget that was full

Status: fixed.

## How it showed
In the storm of 40,000 hosts, whose machines were short of processor, a keeper's budget of calls overflowed in bursts. It ended 7,000 calls of moves in 12 minutes,
and at times nearly all the hosts that took 7 s counted as silent. Some lost shelves ([B1019](b1019-slow-hosts-robbed-in-the-targets-storm.md)).

## Cause
[B887](b887-long-polls-fill-the-budget.md) left the other calls half of the budget. With slow hosts they needed more, while polls held 1,100 of its 3,072 places.

## Fix
No long poll begins while the budget is half full. That storm was not run again, so it is not known whether this is enough.

## Tests
`TestMovesLeaveRoomForThePingsOfASlowHost` in `internal/keeper/repair`.
