# B21: if `end-wait` is run at new keepers while the old ones still run with most hosts, the old ones deny new files to a client that has no mark of them

Status: partly fixed. Effect: wrong answer.

## How it showed
Two members of three were down, and the admin went to one member; or the lone member was down, and the admin went to three. Those that had
been away started again with their old `keeper.toml`. Both groups took stores, and about one fetch in six exited 3, "never acknowledged".
A lone member that was frozen, removed and thawed said `not_found` for ever to any client whose config still named it.
A keeper that was replaced while it was only cut off, together with k hosts, went on denying the files of the new one.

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
- Keepers on either side of a partition cannot both have the [witnesses](../witnesses-of-each-write.md) that they need. A catalog that has gone back, or starts under another set, takes no new file
  until half of them have answered it. If no tally names them, as when a removed keeper signed it, it waits for the admin. `end-wait` lifts both conditions.
- The old keepers go by answers that are up to four beats old, so the new ones wait for seven beats more.
- Restored or replaced keepers deny no file, since [only a catalog that was never lost says `not_found`](../not-found-only-if-never-lost.md).
- A client that has stored on the new keepers, or read a new file there, [has their mark](../clients-keep-marks.md), which the old ones lack, so they tell it `unavailable` (`TestAReplacedKeeperDeniesNoFileToTheClientThatStoredIt`).

## Why keepers cannot fix the rest
The admin may run `end-wait` at the new keepers while the old ones run with a quorum of their witnesses. And new keepers that have an empty catalog, and that
meet no host of the old ones in their first scan, know of no rival, so they take stores. A client that reaches only the old keepers is then told `not_found` of the new files.

No rule can mend that. Let the new keepers store only on hosts that the old ones never knew. Then the old keepers and all their hosts see exactly what they would if nothing had happened,
and must say `not_found`, or never say it. So only the new side can hold back. But it sees exactly what it would if those hosts were dead, and it must store again
some day, or a network could not outlive them. Only the admin can tell the two apart, as in [B55](b55-the-admins-word.md).

Old keepers that still reached n hosts used to go on storing, whatever their share. They now need half of the witnesses (`TestAReplacedKeeperAcknowledgesNoFile`).

While two catalogs that were both lost run on the same hosts, a new client can be told `unavailable` by one just after the other has acknowledged a file, and does not then ask the hosts. Seed 9710025 did so once, under `keeper-copy`, and the file was read later.

## Cost
The set has a new field and the ping two, and a network that was made before has no members in its set, so its keepers will not start.
Stores and repairs now wait from the command that changes the members, and not only from the restart. A miss takes a second round of look-ups.
It is `unavailable` while only one keeper of several runs, or no host answers.

The witnesses have costs of their own. After a catalog is lost together with its keepers' keys, stores wait for `end-wait`.
Even with every host in reach, stores are refused for the first 35 s after a restore, a change of members, or the news that the catalog has gone back, unless the admin runs `end-wait`.
The same wait follows a catalog that is lost under the same keys. The check's `catalog-twice` 82009 broke P28 by it, with 39 of 60 seats on paused hosts.

## Tests
`internal/keeper/tests/witnesses/rival_catalogs_test.go`, `TestAChangeOfMembersSignsTheNextSet` in `app/admin`, and in `client` `TestNotFoundTakesTwoKeepersThatAreSure` and
`TestAKeeperWithTwoAddressesCountsOnceTowardsNotFound`. Expected failure: `TestTheWordThatIsGivenWhileOldKeepersHaveMostSeatsDeniesNoFile`.

## Attacked
A second model changed and replaced members on real processes, with a host and a keeper down or paused, and got no wrong answer. On fake time a keeper denied
a file that its backup had taken, and one keeper with two addresses counted as two: both are mended, and the partition is now a test.
A third model found that a lying keeper which named five addresses of its own was the only one that a reader in trouble asked, so a stored file was `unavailable`.
The five are now counted by key (`TestAKeeperWithManyAddressesHidesNoFile`).
A fourth, who wrote none of the witnesses' code, found four cases on fake time. A keeper denied a file that its backup took within seconds of starting, and one that its backup took in a swarm with no file.
`end-wait` said that nothing was waiting while it dropped silent witnesses. Those three are mended. The fourth is the old keepers that go on storing, above.
A fifth went from three members to one on real processes, while the other two were cut off from it, with clients storing and reading on both sides. In three runs each side had all 14 hosts, seven, or two and twelve.
No file was denied. After the network healed all 643 were read and verified. The word was not given in those runs.

## What to do
If you replace keepers that are only cut off, with most hosts on their side, the new keepers refuse stores until you run `holdfast end-wait`. If you do that while the old ones
run, or the new ones start empty and meet only new hosts, a client that has never stored or read at the new keepers, and asks only the old ones, is told `not_found` of the new files, and given old versions of names, until the network heals. Nothing is deleted.
Make sure that a keeper is stopped before you replace it or start its backup.
The guard against this has a price: after a lost catalog, stores are refused while over half of the witnesses are away, until they return or you run `end-wait`.

## The argument, checked
A model that wrote none of it tried to break it, by reading. It holds where the admin runs `end-wait`. It fails for new keepers that meet only new hosts, since they could wait for that word too. They now do, if the members have changed ([B2050](b2050-new-keepers-that-meet-only-new-hosts.md)).
An empty copy of the same members cannot, or no new network would store before `end-wait`, as P28 says that it does.

A later model found that the argument leaves out the client that stored the new file, which could remember that it has seen the other catalog. It now does, as in [B55](b55-the-admins-word.md). For any other reader the argument stands.
A client that only reads now gets a mark too. That is tested after a rollback, and not between rival keepers, where the same check refuses the denial.

What is left is a client with no mark that reaches only the old keepers. It, those keepers and their witnesses have the same bytes whether the admin has run `end-wait` on the far side of the partition or not, and in the second case P17 demands `not_found`.
A model that did not write this argument tried to break it, by reading. It holds for a client that knows nothing, but overlooked [B5741](b5741-a-save-overwrote-a-later-mark.md). The bug stays open, since an answer can be wrong for the two kinds of client that [B55](b55-the-admins-word.md#the-argument-for-what-is-left) names.
