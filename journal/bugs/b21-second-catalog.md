# B21: a keeper that missed a change of members ran a second catalog, and denied acknowledged files

Status: partly fixed.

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
- Where there are several keepers, `get`, `stat`, `verify`, the gateway and the dashboard say `not_found` only on the word of two. A keeper that is known at two addresses counts once.
- A keeper's own backup, started elsewhere, is a second catalog under the same set. So a keeper that may deny files puts its generation in every ping,
  and a host that has seen a later one returns its mark. That withdraws the admin's word. Before, a keeper asked for marks only once a period.

## What is left
A lone member, or a majority of the members, may be cut off from the admin together with k hosts. It cannot learn of a change. It sees just what it would if
the rest had died, and a keeper must go on when they do, so it is sure again once it has given them up. A client that asks only such keepers is told `not_found`
of the other side's new files. To want the admin's word after every loss of hosts would end this, but at the target a tenth of the hosts leave each day.

## Cost
The set has a new field and the ping two, and a network that was made before has no members in its set, so its keepers will not start.
Stores and repairs now wait from the command that changes the members, and not only from the restart. A miss takes a second round of look-ups.
It is `unavailable` while only one keeper of several runs, or no host answers.

## Tests
`internal/keeper/onecatalog_test.go`, `TestAChangeOfMembersSignsTheNextSet` in `app/admin`, and in `client` `TestNotFoundTakesTwoKeepersThatAreSure` and
`TestAKeeperWithTwoAddressesCountsOnceTowardsNotFound`. Expected failure: `TestAKeeperThatIsCutOffTogetherWithKHostsDeniesNoFile`.

## Attacked
A second reader changed and replaced members on real processes, with a host and a keeper down or paused, and got no wrong answer. On fake time a keeper denied
a file that its backup had taken, and one keeper with two addresses counted as two: both are mended, and the partition is now a test.
A third reader found that a lying keeper which named five addresses of its own was the only one that a reader in trouble asked, so a stored file was `unavailable`.
The five are now counted by key (`TestAKeeperWithManyAddressesHidesNoFile`).

## Known issue
If you replace keepers that are only cut off, and k hosts are cut off with them, the old keepers run on. Until the network heals, a client that asks only
those is told `not_found` of files that the new keepers have acknowledged. Nothing is deleted. Make sure that a keeper is stopped before you replace it or start its backup.
