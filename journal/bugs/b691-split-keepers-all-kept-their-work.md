# B691: keepers that were split into parts all kept their work, and repair stopped

Status: fixed.

## How it showed
[B561](b561-a-keeper-that-could-not-be-called-kept-its-hosts.md) left this case, and a developer showed it on real processes. Two keepers could not call each other, but for etcd. A holder died,
and 8 of 18 files were still short of a slot after a deadline and a half (P4, P50). It was the same with two pairs of keepers.

## Cause
Each part kept its share of the groups and hosts, and knew of no room on the other's hosts. No keeper could relay between them, and neither part could tell that it was at fault.

## Fix
A part keeps its work only if it has more keepers than there are outside it, or as many and the lowest key (`fitness/split.go`). The others give up their work after two graces,
by when a keeper that knows itself to be at fault has done so. `status` says why. One keeper of two that is still called does not count as split off.

## Cost
Repair can wait for two graces, and one part then does all the work. If no part has half of the keepers, those that rest first leave the work to the rest.
No message has changed. A keeper of the previous release does not give up its work in this way.

If there are two keepers, a stolen key that is the lower one can make the other rest by neither calling nor answering it. It could already do that by not calling it (B561).

## Tests
`TestOnlyOnePartOfSplitKeepersKeepsItsWork` in `internal/keeper` fails without the fix. On real processes the loss was repaired in 12 s with two keepers and in 24 s with two pairs, of a deadline of 60.
Stores and reads went on, and the keepers took their work back once the links were mended.

## Attacked
By a model that wrote none of the fix, on real processes. Three keepers that were all apart, and two on a link that kept failing, repaired a loss in 13 and 14 s, of a deadline of 60 (one run each).
A one-way split of four did not: the pair with the lowest key could not call the other pair, which could call it. No keeper gave up its work, and 5 and 7 of 18 files were still short of a slot after two deadlines.
With the lowest key in the other pair the repair took 14 s. That is [B772](b772-keepers-split-one-way-into-halves.md). Mixed versions and overload were not tried.

## Replaced
The rule that a keeper gives up its work when calls between keepers fail is gone, with the tests of it that are named above. [Keepers gossip through etcd when their calls fail](../gossip-through-etcd.md) instead. `TestAShelfIsRebuiltHoweverTheKeepersAreSplit` and `keeper/tests/keepers/unreachable_keepers_test.go` in `internal/keeper/tests/keepers` cover these splits.
