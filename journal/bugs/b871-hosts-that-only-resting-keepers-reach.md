# B871: a sound host loses its shelves if only keepers that have given up their work can reach it

Status: fixed.

## How it showed
On real processes, each of three keepers was cut off from a different third of the hosts for a little over a deadline. Two gave up their work.
Seven running hosts were then `silent`, and slots of running hosts moved, though every host could be reached by two keepers (P33). Every file stayed whole.
It happened with the keepers split from each other and without, so the first guess, that a split keeps keepers from relaying, was wrong.

## Cause
As for [B774](b774-a-host-that-only-resting-keepers-reach.md): only working keepers probed a host, or looked after one.

## Fix
The same: any keeper that reaches a host may look after it.

## Tests
`TestAHostThatOnlyARestingKeeperReachesKeepsItsShelf` in `internal/keeper/tests/keepers`.
