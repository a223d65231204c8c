# B21: a keeper that missed a change of members ran a second catalog, and denied acknowledged files

Status: fixed.

## How it showed
Two members of three were down, and the admin went to one member; or the lone member was down, and the admin went to three. Those that had
been away started again with their old `keeper.toml`. Both groups took stores, and about one fetch in six exited 3, "never acknowledged".
A lone member that was frozen, removed and thawed said `not_found` for ever to any client whose config still named it.

## Cause
Who is a member was only in each `keeper.toml`, so hosts and clients obeyed both groups. A removed lone member is its own quorum, so it
kept its session. Hosts refuse its key, so it never heard of the set, and nothing made it doubt its catalog.

## Fix
- The signed set says how many of its keepers are members, so `keeper members` signs and announces a set, and refuses an old copy of the folder.
- A keeper that the newest set has removed, or whose settings name other members, will not start. If it is running it commits no more stores, and leaves etcd, which ends
  its work. It still says where files are, hands the set on, and tells `status` why it has stopped.
- Every ping carries the number of the keeper's set, and a host that has a later one returns it.
- A keeper is sure of nothing unless k hosts have answered it within four beats (20 s), and it does not suspect its own network.
- Where there are several keepers, `get`, `stat`, `verify`, the gateway and the dashboard say `not_found` only on the word of two.

A keeper that is cut off from the admin and from every other keeper, together with k hosts and a client that knows no second keeper, cannot
learn of a change. It sees what it would if the rest had died, and it is sure again once it has given them up.

## Cost
The set and the ping have a new field each, and a network that was made before has no members in its set, so its keepers will not start.
Stores and repairs now wait from the command that changes the members, and not only from the restart. A miss takes a second round of look-ups.
It is `unavailable` while only one keeper of several runs, or no host answers.

## Tests
`internal/keeper/onecatalog_test.go`, `TestAChangeOfMembersSignsTheNextSet` in `app/admin`, and `TestNotFoundTakesTwoKeepersThatAreSure` in `client`.
