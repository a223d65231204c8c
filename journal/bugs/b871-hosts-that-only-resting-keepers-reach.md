# B871: a sound host loses its shelves if only keepers that have given up their work can reach it

Status: open. Effect: repair.

## How it showed
On real processes, each of three keepers was cut off from a different third of the hosts for a little over a deadline. Two gave up their work.
Seven running hosts were then `silent`, and slots of running hosts moved, though every host could be reached by two keepers (P33). Every file stayed whole.
It happened with the keepers split from each other and without, so the first guess, that a split keeps keepers from relaying, was wrong.

## Cause
The keeper that still works has all the hosts, and takes those that answer only probers for stalled. Why it does not call them through a resting keeper was not traced.
`TestAHostThatOnlyARestingKeeperReachesKeepsItsShelf` is the expected failure.

## Known issue
If the only keepers that can reach a host have given up their work, that host's shelves are moved, though it is sound. No file is at risk. Mend what `status` says of those keepers.
