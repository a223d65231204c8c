# B561: a keeper that could not be called kept its hosts, which the others could not use

Status: fixed.

## How it showed
Found by a model that tested the operator's tools, on real processes. A second keeper was added and started while its port was closed. It had a session, was ready, and took half of the hosts, which were then `silent`
to the first. With the spare host among them, 13 and 31 of 31 files still lacked a slot after three deadlines (P4, P50). With a firewall on one member of three, `host leave` did not end.

## Cause
Keepers learn of each other's hosts by asking for gossip. Nothing followed from a failure to get it, and nothing told a keeper that nobody was asking.

## Fix
A keeper that no other has asked for gossip for half a grace counts that as a problem of its own, and so gives up its work after a grace (`fitness/uncalled.go`). `status` says why, and the keeper is not ready.
Only keepers ask, so no host can bring this about. One broken link does not either, since gossip then goes through a third keeper ([B560](b560-one-broken-link-stopped-a-keepers-repairs.md)).

The fault could also be the callers'. So it takes a working keeper that is heard to reach its own hosts, or two working keepers that are not heard at all. The last working keeper never rests for this reason.

## Cost
Repair on such a keeper's hosts waits for a grace. No message has changed, but a keeper of the previous release does not give up its work in this way.
If there are just two keepers and one cannot call the other, though it reaches its hosts, the other gives up its work and the warning names the wrong one. A stolen keeper's key can bring that about too.
With such a cut on real processes, the keeper that was left repaired a loss in time, and stores and reads went on.

The rule cannot tell who is at fault if keepers have sessions and are split into parts that each hear only themselves: two keepers cut off both ways, or two pairs. That was [B691](b691-split-keepers-all-kept-their-work.md).

## Tests
`TestAKeeperThatCannotBeCalledLeavesItsHostsToTheOthers` and `TestAKeeperThatIsCutOffFromTwoOthersLeavesItsHostsToThem` in `internal/keeper` fail without the fix.
A third model checked the warning that the second of these now also wants. Only that check was added, and the test fails without the rule. It did not exist at 3a3fd73.
`TestAKeeperDoesNotLeaveItsWorkToOneThatCanMakeNoCalls` is for the opposite mistake. On real processes, all hosts were `good` in both first cases, losses were repaired in 7 and 8 s, and `host leave` ended.

## Attacked
By a model, on real processes. The fix left out the opposite fault, a keeper that can be called and can call no other ([B662](b662-a-keeper-that-could-call-no-other-kept-its-groups.md)).

One keeper's port was closed, another keeper was killed once it rested, and then a holder. The last keeper repaired the loss, and the first took its work back when its port was opened.

With all three keepers cut off from each other but for etcd, one gave up its work and the other two went on, which is the limit above. They did not all rest.
That one run repaired its loss, but two keepers that cannot hear each other need not.

In a test on simulated time, two keepers with closed ports kept their work in one run of five, with four hosts. By the code, that is when the only keeper that can be called has no host, so that none is heard to reach one.

## Replaced
The rule that a keeper gives up its work when calls between keepers fail is gone, with the tests of it that are named above. [Keepers gossip through etcd when their calls fail](../gossip-through-etcd.md) instead. `TestAShelfIsRebuiltHoweverTheKeepersAreSplit` and `keeper/tests/keepers/unreachable_keepers_test.go` in `internal/keeper/tests/keepers` cover these splits.
