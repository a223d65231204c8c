# B815: short of processor, a small repair fed itself

Status: fixed.

## How it showed
Forty-eight hosts, five keepers and their clients ran on one core, which was four fifths busy. Three hosts and a keeper were killed. The keepers lost their sessions 13 times,
and the repair sent 7.4 bytes for each byte lost.

## Cause
Rebuilds took the processor, so keepers lost their sessions, and threw finished shelves away ([B813](b813-finished-shelves-were-thrown-away.md)). Every rebuild was also late, so
each seat started more of them.

## Fix
That of B813. And a rebuild is now late only if it is slow beside the others that the keeper has timed. [The design](../checked-progress.md) has the figures.

Keepers that share a full processor with hosts can still lose their sessions when the rebuilds begin, and stores then wait. That no longer adds work.

## Cost
None.

## Tests
`TestRebuildsThatAreAllSlowGetFewRivals` in `planner`. No test runs real processes short of processor.
