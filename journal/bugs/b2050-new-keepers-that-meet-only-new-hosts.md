# B2050: replaced keepers denied new files, if they still ran and no old host reached the new ones

Status: fixed.

## How it showed
A model that checked the argument of [B21](b21-second-catalog.md) showed it on fake time (P16). The only keeper was cut off with all its hosts, and replaced. Nobody ran `end-wait`.

## Cause
An empty catalog under a later set waited only a grace for word of a rival ([B1903](b1903-new-keepers-overlooked-the-old.md)), and then took stores.

## Fix
It fears a rival if its set has any former members (`Set.LeavesQuorum`). It then waits for a host's tally, or for `end-wait`.
A set now keeps a list of former members though none of them is left. The wait of a grace is gone.
At first that was only if most of them had been removed. A model that tested it had a file denied on real processes, where an empty copy of the old member's folder passed for that member.

A model that wrote none of that reopened it: a set that release 0.1.0 signed names no former members, and nor does a later one that follows it.
So the burden is now the other way. An empty catalog fears a rival under any set but the first, unless the set says that the members have never changed (`Set.SameMembers`, an optional field).
On real processes 0.1.0's commands replaced the only keeper. Without this the new ones took a file, and the old one denied it. With it stores waited for `end-wait --yes`, through a restart too.
Keepers, hosts and clients of 0.1.0 took a set that has the field.

An empty copy of a keeper's folder, with no change of members, sees what a new network does, and must store (P28). That stays with B21, as do new keepers that themselves run 0.1.0.

## Cost
A network needs `end-wait` before its first store if, before its first start, its members were changed, or 0.1.0 signed a second set.

## Tests
`TestNewKeepersThatMeetOnlyNewHostsHaveNoFileDenied` and `TestNewKeepersUnderASetOfRelease010HaveNoFileDenied` in `internal/keeper/tests/witnesses`.
`TestAnEmptyCatalogFearsARivalUnlessTheMembersAreKnownNeverToHaveChanged` in `app/admin`.
