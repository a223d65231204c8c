# B662: a keeper that could call no other kept its groups, and did not repair them

Status: fixed.

## How it showed
Found by a model that tested the fix of [B561](b561-a-keeper-that-could-not-be-called-kept-its-hosts.md), on real processes. One keeper of three could not connect to the two others, but for etcd. They could call it, and it reached every host.
A holder died. In two runs, 1 and 6 of 18 files were still short of a slot after two deadlines (P4, P50).

## Cause
It heard no gossip, so it knew of no room on the other keepers' hosts. It had no keeper to relay through. And it was still asked for gossip, so it took itself for fit.

## Fix
A keeper that hears none of two or more working keepers gives up its work, two graces after it last heard one (`fitness/uncalled.go`). `status` says why.
If the fault is the others', they give up theirs after one grace, and this keeper goes on. With just two keepers, the other one gives up its work, as before.

## Cost
Repair of such a keeper's groups can wait for two graces.

The others do not give up their work if they are of the previous release, or if this keeper has no host that answers. So if the ports of all the others are closed, the one that can be called may then be the one that rests.
It could use none of their hosts before either. Its warning is true, and the runbook names both causes.

## Tests
`TestAKeeperThatCanCallNoOtherLeavesItsWorkToThem` in `internal/keeper/tests/keepers` fails without the fix. `TestAKeeperDoesNotLeaveItsWorkToTwoThatCannotBeCalled` is for the opposite mistake.
On real processes with the same cut, the loss was repaired in 12 and 15 s, of a deadline of 60.
A second model found that this fix let one of B561's tests pass with that rule switched off. That test now also wants B561's warning, and fails without the rule.

## Attacked
By a model, on real processes. The keeper that had given up its work was restarted; the cut was mended; another keeper was killed; and one, two and then all three keepers were paused for 22 s.
Each loss was repaired in 8 to 12 s, and no paused keeper gave this reason for resting. But with two such keepers of three, repair stopped: [B700](b700-two-keepers-that-could-call-no-other-both-worked.md).

## Replaced
The rule that a keeper gives up its work when calls between keepers fail is gone, with the tests of it that are named above. [Keepers gossip through etcd when their calls fail](../gossip-through-etcd.md) instead. `TestAShelfIsRebuiltHoweverTheKeepersAreSplit` and `keeper/tests/keepers/unreachable_keepers_test.go` in `internal/keeper/tests/keepers` cover these splits.
