# B3910: with a few keepers and hundreds of thousands of lost shelves, a storm healed more slowly than its hosts could

Status: fixed.

## How it showed
In [a storm of 24,000 hosts on three workers](../where-the-keepers-time-goes.md), the moves under way fell from 50,000 to 14,000 while hosts and workers had processor to spare.

## Cause
A round of the planner gives at most 256 orders. It should then stop, but goes on to the end of its queue while any host's status shows an order that it has not met there.
With 220,000 needs that is most of the time of the one task that gives orders, and the moves under way wait for its lock.

## Fix
Once a round is spent, it looks only at the needs for which a host already has an order.
In one run each, that storm's 720,000 shelves healed in 29m43s before, against a deadline of 30 minutes, and in 20m45s after. The planner's rounds fell from 6 to 12% of a worker's time to 2%.

## Cost
Twice as many moves run at once, so the median store in the storm rose from 1.1 s to 1.9. Its p99 stayed at 7 to 8 s.

## Tests
`TestARoundThatCanDrawNoMoreHostsLeavesTheRestOfItsQueueUnread` in `internal/keeper/repair/planner`.
