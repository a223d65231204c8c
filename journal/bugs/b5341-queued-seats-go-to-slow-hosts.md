# B5341: a storm's queued seats go to slow hosts, and are later rebuilt many times over

Status: fixed.

## How it showed
A model that traced `drill storm --target` found it. Rival rebuilds made 1.5 to 2.8% more bytes, mostly in the last ten seconds, with a dozen hosts at once on one shelf.

## Cause
A seat that has waited a step in the queue is owed an extra move. In a storm the only idle hosts are the slow ones and those of the failing region, so they got it. They did not finish, but the seat now counted as asked.
Its first real host then had no step to itself, and n−k rivals began as soon as any host was free.

## Fix
In a storm, a seat for which no host has been asked takes no worse kind of host while a preferred one that fits is rebuilding for this keeper and has not failed. A host's word that it is busy still holds up no seat.
Rivals then made 0.2 to 0.9%: [the figures](../what-the-storm-had-lost.md). The cost is that slow hosts get almost no lost shelves in a storm.

## Tests
`TestASeatInAStormsQueueIsNotGivenToASlowHostWhileABetterOneIsAtWork` in `keeper/repair/planner`, and the two beside it for its limits.
