# B772: keepers that were split one way into halves all kept their work, and repair stopped

Status: fixed.

## How it showed
Found by a model that tested the fixes of [B691](b691-split-keepers-all-kept-their-work.md) and [B700](b700-two-keepers-that-could-call-no-other-both-worked.md), on real processes, in two forms (P4, P50). In each, the only free host belonged to a keeper that could not be called.

- Of four keepers, the pair with the lowest key could not call the other pair, which could call it. 5 and 7 of 18 files were still short of a slot after two deadlines.
- Of three, one rested, and the one with the lowest key could call neither of the others. 13 of 18 files were still short.

## Cause
B691's rule took a split to be mutual. The half that heard only itself had the lowest key, and so worked. The other half heard everyone, saw no split, and worked too.

## Fix
A half gives way, whatever its keys, if every keeper of the other half takes in its gossip (`keepsWork`, in `fitness/split.go`). That is what it already did if it lacked the lowest key.

Each request for gossip names the last gossip that the caller took in (`members.HearsUs`). A request alone is not enough: if requests arrived both ways and replies did not, both halves would rest.

## Cost
No message has changed. The work goes to the half that the others cannot call. If clients cannot call that half either, stores fail until the link is mended, and `status` says which keepers rest.
On real processes, with one pair's ports closed to everyone else, 4 of 4 stores were taken before the fix, but a loss was not repaired within a deadline. With it, none was taken, and the loss was repaired.
All 6 reads worked both times. With the lowest key in the closed pair, it was already so (one run each).

A stolen key that is one of two working keepers, beside a third that rests, can make the other rest by listening and not answering. Before, that took the lower key.

The rule covers only halves. A one-way split into unequal parts is [B773](b773-keepers-split-one-way-into-unequal-parts.md).

## Tests
`TestOnlyOneHalfOfKeepersThatAreSplitOneWayKeepsItsWork` and `TestAKeeperThatCanCallNoOtherLeavesItsWorkToTheLastThatWorks` in `internal/keeper` fail without the fix.
On real processes the loss was repaired in 13 s in both forms, of a deadline of 60 (one run each).

## Attacked
By a model that wrote none of the fix, on real processes with four keepers and a deadline of 48 s. With the uncalled pair on the previous release, the other pair gave way, and the loss was repaired in 13 s.
With one pair's ports closed to everyone else, a new host joined and the loss was repaired on it (one run each). Two faults showed, and neither is a reason to undo the fix:

- If one of the uncalled pair rests, the parts are unequal, and repair stops. That is [B773](b773-keepers-split-one-way-into-unequal-parts.md), which so takes only four keepers.
- A client that reaches only the pair that rests is told that whole files are `unavailable`. That is [B775](b775-a-keeper-that-is-split-off-calls-whole-files-unavailable.md). It showed without the fix too, but the fix makes it likelier.

## Replaced
The rule that a keeper gives up its work when calls between keepers fail is gone, with the tests of it that are named above. [Keepers gossip through etcd when their calls fail](../gossip-through-etcd.md) instead. `TestAShelfIsRebuiltHoweverTheKeepersAreSplit` and `keeper/tests/keepers/unreachable_keepers_test.go` in `internal/keeper/tests/keepers` cover these splits.
