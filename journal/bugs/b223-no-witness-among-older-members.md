# B223: a new client could store nothing while the members ran an earlier version

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. Against three members of 6f841ff every `put` of the newest program ended as `unavailable`, before an upgrade and after going back. The client of 6f841ff stored as usual.
That breaks P75: old and new programs work together.

## Cause
Since [B54](b54-one-owner-many-hosts.md) a client has a second member confirm each copy, by a call that earlier members do not have.

## Fix
If a member does not have that call, the client looks the files up at the same members, and needs the same group, places and hosts in the answer (`witnessByLookup` in `api/ask.go`).

## Cost
One more call for each store, while members are old. A look-up also names shelves that have no seat, on their hosts' word, so it is a weaker check of a stolen key until all members are upgraded.

## Tests
`TestAMemberOfAnEarlierVersionIsWitnessByALookUp`, in `internal/api`.

## Attacked
By a model that wrote none of the fix, on real processes. Against three members of 6f841ff the newest client stored 3,000 small files in one command. With one member and one host killed it stored 600 more, and three that the swarm had already. None failed.
