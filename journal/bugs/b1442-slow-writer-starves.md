# B1442: a slow writer of a name starved beside a steady one

Status: fixed.

## How it showed
`put --name` of 8,000 files beside one write a second stored nothing, and used up the quota. Found by a model that tested S3, on real processes.

## Cause
Writers raced, and nobody held a turn. Each lost race stored new nodes, as the bounds of the leaves moved.

## Fix
A batch that has nodes to store, or has lost a race, joins a queue at every keeper (`client/names/turn.go`, `names/queue.go`). Keepers take versions only from the first in it. Packs are stored before the turn, and only once.
A place lapses three seconds after its writer has gone. The order is by the writers' own clocks, so keepers agree on it without a write to the catalog.
A turn ends once it has sent no node for 15 seconds, and a batch's next one waits twice as long. At first a turn lasted ten minutes, and a second model showed that a writer which was cut off from the hosts then blocked the name.

Leaves with fixed bounds would make a second try cheaper, but it would still lose to a quicker writer.

## Cost
Two calls to each keeper and one more read of the head, for such a batch. Other writers wait while its nodes are stored, and one with no timeout gets `busy` after 30 seconds of that.
A commit that was already under way can still overtake the first in the queue, once. Keepers of protocol 2 have no queue.

## Tests
`TestASlowWriterGetsItsTurnBesideASteadyOne`, `TestAStuckWriterLosesItsTurn` and `TestALargeBatchPaysForNoLostRace` in `internal/keeper/tests/names`.
