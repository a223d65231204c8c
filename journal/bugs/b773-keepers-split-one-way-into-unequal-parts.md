# B773: four or more keepers that are split one way all keep their work, and repair can stop

Status: fixed.

## How it showed
Found by the author of the fix of [B772](b772-keepers-split-one-way-into-halves.md), in a test on fake time. Three keepers of five cannot call the other two, which can call them. All five keep their work,
and the three know nothing of the hosts of the two. In B772 that stopped repairs (P4, P50).

A model that tested that fix showed it on real processes with four keepers. One pair could not call the other, of which one rested. The only free host was the other's, and a holder died.
6, 9 and 13 of 18 files were still short of a slot after two deadlines, in three runs of three. They were repaired 3 s after the links were mended. Without the cut the repair took 13 s.

## Cause
The three are the larger part, so they work. The two hear everyone and see no split, and neither is uncalled, since each calls the other.

## What was tried
A keeper counted another as in its part only if each heard the other. That made the two rest. But a keeper with the lowest key that could make no call at all, to keepers or hosts, then made the one sound keeper rest, in four runs of four.
That is worse, and takes a simpler fault, so the change was not kept.

B772's rule could be applied to parts of any size, but one stolen key could then make all other keepers rest, by listening and not answering. That was not run.

## Fix
[Keepers gossip through etcd when their calls fail](../gossip-through-etcd.md). Every keeper that has a session now hears of all hosts and their proofs, whatever the split, and `status` names the links that are broken.

## Tests
`TestAShelfIsRebuiltHoweverTheKeepersAreSplit` in `internal/keeper/tests/keepers`.
