# B1410: going to fewer members lost the catalog

Status: fixed.

## How it showed
A model that tested the admin's tools ran `keeper members 1` and its four steps on three healthy members, during stores. In 4 runs of 4 the catalog then counted as lost: no `not_found`, and no name until it was resumed.

## Cause
Each keeper looks at the newest set once a second. If keeper-1 left etcd first, or was down, the other two committed without it. It then founded a cluster on its own disk, being a majority of the new members.

## Fix
The first founding after a change takes the best log of a majority of the old members too. `keeper remove` refuses a running keeper that this may still need. See [a change of members](../a-change-of-members.md).

## Cost
The new members wait while most of the old ones are down, until those are started or removed.

## Tests
`TestALoneMemberGetsTheWritesThatItMissedAmongThree` and `TestThreeMembersGetTheWritesThatTwoMissedAmongFive` in `quorum`, which lose writes without the fix, and `TestThreeMembersBecomeTheOneThatWasAway` in `e2e`.
The finder's script went from three members to one and back, five changes in all, and kept the catalog.
