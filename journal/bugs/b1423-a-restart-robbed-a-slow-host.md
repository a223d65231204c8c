# B1423: a slow, honest host lost its shelves by restarting

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes. A host on 1 Mbit/s proved four shelves of small files with a third of its link. It restarted, and lost three or four of them as `stalled`, in three runs of three (P8, P33).
Twice it lost shelves with no restart, once just after a burst of stores. Those runs were not traced, but turns that fall close together do the same.

## Cause
A restart has all of a host's shelves challenged early. The window let four be open whatever their size, which for this host was a whole period's work. The answers shared the link, and missed the grace together.

## Fix
The keeper estimates how long the link needs for the answers that are open, by their slots and the rate that the host names (`judge/link.go`). It opens another challenge only if all then fit in a third of the grace, or the link is nearly free.
That covers every reason for a routine challenge: a turn, a restart, a loss, a return and a new keeper.

## Cost
A host with a few large shelves is challenged on one at a time, so it takes a few beats longer to prove them all. One shelf must still be proved within the grace: at its most, 4,096 files, that takes about 0.35 Mbit/s. A slower host still loses it: [B2591](b2591-a-slow-link-loses-a-shelf.md).
Spot checks and handovers are not counted against the link.

## Tests
`TestAFewLargeShelvesAreChallengedNoFasterThanTheLinkCanAnswer` in `judge`. On real processes the host kept all five of its seats, in two runs of two.
