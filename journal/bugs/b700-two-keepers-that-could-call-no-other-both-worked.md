# B700: two keepers that could call no other both kept their work, and repair stopped

Status: fixed.

## How it showed
Found by a model that tested the fix of [B662](b662-a-keeper-that-could-call-no-other-kept-its-groups.md), on real processes. Two keepers of three could connect to no keeper, but for etcd. The third could call both, and all reached every host.
A holder died. In two runs of four, 11 and 6 of 18 files were still short of a slot after two deadlines (P4, P50). Without the cut the repair took 11 s.

## Cause
The sound keeper gave up its work, as nobody called it. Each of the others then missed only one working keeper, which is too few for B662's rule.
[B691](b691-split-keepers-all-kept-their-work.md)'s rule took each for one of two keepers that is still called, though the caller was the one that rested. So both worked, and neither knew of the other's hosts.

## Fix
That exception holds only if there are just two keepers (`fitness/split.go`). Of the two that can call no other, the one with the lower key does all the work.

## Cost
Repair can wait for three graces. If one keeper of three rests, and another's port is closed but it does not give up its work, the one that can be called may give up its own.

## Tests
`TestOnlyOneOfTwoKeepersThatCanCallNoOtherKeepsItsWork` in `internal/keeper` fails without the fix. On real processes, with the cut made half a deadline earlier, the loss was repaired in 8 to 10 s in four runs.

## Attacked
Its author read one case in the code: a keeper with the lower key can call no other, and of the two others one rests for some other reason and goes on calling. Both of the rest may then keep their work.

A model that wrote none of the fix ran that case on real processes. If the free host had joined before the cut, the loss was repaired in 13 s. If it joined during the cut, both keepers kept their work,
and 13 of 18 files were still short of a slot after two deadlines (one run). They were repaired 3 s after the links were mended. That is [B772](b772-keepers-split-one-way-into-halves.md).

## Replaced
The rule that a keeper gives up its work when calls between keepers fail is gone, with the tests of it that are named above. [Keepers gossip through etcd when their calls fail](../gossip-through-etcd.md) instead. `TestAShelfIsRebuiltHoweverTheKeepersAreSplit` and `keeper/tests/keepers/unreachable_keepers_test.go` in `internal/keeper/tests/keepers` cover these splits.
