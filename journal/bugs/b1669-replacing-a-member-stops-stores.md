# B1669: a change of members stops stores for up to 40 seconds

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
The new catalog may then wait 35 seconds for any old keepers to stop believing their witnesses, and a `put` with no `--timeout` gives up after 30.
On real processes at the default deadline that happened in most changes. None of 1,839 fetches failed. To skip the wait, the founder would have to tell the catalog that it had heard a majority of the old members.

## Cost
After a change of members, a set and an invitation are longer by up to five addresses. A keeper that runs 0.1.0 still needs the old steps.

## Tests
`TestMembersChangeWithNoStepOnTheirMachines` in `e2e`. Expected failure: `TestAMemberIsReplacedWithoutARestartOfAllTheOthers` in `catalog/quorum`.

## Known issue
A `put` may exit 4 meanwhile: run it again, or give it `--timeout 1m`. Fetches go on, and nothing is lost.
