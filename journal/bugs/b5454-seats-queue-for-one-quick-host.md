# B5454: if only a few quick hosts have room, a storm waits for them while slow hosts stand idle

Status: fixed.

## How it showed
A model that tested storms had 30 full hosts, 20 empty slow ones and one empty quick one. A tenth of the seats healed in 62 and 74 s, against a deadline of 60 (P4). Without the quick host they took 37 s.
f8d5595a took 65 and 74 s.

## Cause
By reading, `drawNewHost` waits whenever a preferred host exists, however long the queue for it. Since [B5341](b5341-queued-seats-go-to-slow-hosts.md) extra moves wait too, with no way out near the deadline. Those runs showed no worsening from that.

## Fix
A seat waits for the preferred hosts only while its place in the queue lets it be rebuilt in time, at the number and the pace of the moves under way (`queueIsQuickEnough`). So slow hosts take the end of a queue that is too long, from the first step on.
A storm that will end in time is planned as before.

## Tests
In `internal/keeper/repair/planner`, `TestASeatInAStormsQueueGoesToASlowHostBeforeItsDeadline` was the expected failure, and `TestSlowHostsTakeTheEndOfAQueueThatWouldOutlastTheDeadline` has a long queue.
The storm on real processes was not run again.
