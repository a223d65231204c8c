# B1669: a change of members leaves the keepers with no quorum for a few seconds

Status: partly fixed. Effect: requests.

## How it showed
A model that compared the documents with the promises found it. P75 says that keepers can be removed one at a time and the quorum is never lost.
Stores and repairs stopped from `keeper remove` until the admin had copied new settings to every member, and restarted them all.

## Cause
A keeper took its members only from `keeper.toml`, and stopped for good when a set named others.

## Fix
Once the members have changed, the signed set also has their addresses, and the earlier members. A keeper that hears of such a set starts again inside its process, with those (`keeper/node/members.go`).
One with no session asks its members for the set, so a keeper that was down follows too. The catalog is carried over [as before](../a-change-of-members.md).

## What is left
The new members still found a new cluster, so there is no quorum for 3 to 10 seconds. Raft's own change of members was not built, since fixed voters are what lets a member with an old disk start safely.
Stores wait meanwhile. Until [B2011](b2011-a-restart-after-a-new-set-pauses-stores.md)'s rule they waited 35 seconds more, for fear of the old members, and a `put` with no `--timeout` failed in most changes.
That wait is now only for a change that removes most of the members at once.

## Cost
After a change of members, a set and an invitation are longer by up to five addresses. A keeper that runs 0.1.0 still needs the old steps.

## Tests
`TestMembersChangeWithNoStepOnTheirMachines` in `e2e`. Expected failure: `TestAMemberIsReplacedWithoutARestartOfAllTheOthers` in `catalog/quorum`.

## Known issue
A `put` waits meanwhile. Fetches go on, and nothing is lost.
