# B5454: if only a few quick hosts have room, a storm waits for them while slow hosts stand idle

Status: open. Effect: repair.

## How it showed
A model that tested storms had 30 full hosts, 20 empty slow ones and one empty quick one. A tenth of the seats healed in 62 and 74 s, against a deadline of 60 (P4). Without the quick host they took 37 s.
f8d5595a took 65 and 74 s.

## Cause
By reading, `drawNewHost` waits whenever a preferred host exists, however long the queue for it. Since [B5341](b5341-queued-seats-go-to-slow-hosts.md) extra moves wait too, with no way out near the deadline. Those runs showed no worsening from that.

## What was tried
Nothing yet. Slow hosts could get seats once the queue would outlast the deadline on the quick ones' links.

## Tests
Expected failure: `TestASeatInAStormsQueueGoesToASlowHostBeforeItsDeadline` in `internal/keeper/repair/planner`.

## Known issue
Keep room on many hosts with ordinary links.
