# B2881: in a public network a lost slot is not rebuilt, if the only hosts that could take it have private addresses

Status: fixed.

## How it showed
A second model tried it on real processes, at 2 of 6 (P4). A network of ba470c3f had a keeper at a public address, and seven hosts at 10.0.0.x. After the upgrade one holder was killed.
Three deadlines later its slots were still lost, though the seventh host was idle. After 40 s it had not even been declared gone, which takes 5 s. With `holdfast scope private` they were rebuilt.
Hosts with public addresses did not help, since they cannot read the slots inside. So ordinary churn would have destroyed the file.

## Cause
[Such a host counts as leaving](../hosts-at-private-addresses.md), like one that has asked to. No repair went to a leaving host, not even of its own holes.
Nor was one asked to confirm a silence, and a lone keeper declares no host gone by itself.

## Fix
The host's record says whether it has asked to leave. One that has not is a stand-in of last resort, mends its own shelves, and confirms a silence if no other holder can. The same holds for a host with only IPv6.
On real processes, the same network rebuilt the slot in 13 s, and `stat` said `repairing`.

## Cost
A shelf that such a host rebuilds moves a second time, once a host with a public address has room.

## Tests
`TestALostSlotIsRebuiltAtAPrivateAddressIfNoOtherHostCanTakeIt`, `TestALostSlotIsRebuiltInsideIfNoHostOutsideCanReadTheOthers`, `TestAHostAtAPrivateAddressMendsItsOwnShelf` and `TestAPrivateAddressIsTheLastResortOfARepair` in `internal/keeper/tests/members`.
`TestNoDropIsOrderedForASuccessorThatIsOutOfReach` in `internal/keeper/handover`, and `TestHostsThatAreOutOfReachComeAfterGuestsAndGetNoGoodShelf` in `internal/keeper/repair/planner`.
