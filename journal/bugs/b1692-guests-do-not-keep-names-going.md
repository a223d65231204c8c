# B1692: in a closed network with few invited hosts, losing n−k of them stops names and S3, however many others remain

Status: limit.

## How it showed
A model that tested the [witnesses](../witnesses-of-each-write.md) found it on real processes, in 2 runs of 2. At 2 of 6, with 8 invited hosts and 8 guests, four invited hosts were killed.
All slots were rebuilt, and a plain `put` worked. But for the three graces that it was tried, `ls` and `put --name` were `unavailable`, and an S3 GET gave 503.
That breaks P3 for files that are read by name. Release 779d6422 kept names and S3 going.

## Cause
By reading: `ChooseWitnesses` in `keeper/view/witnesses.go` leaves guests out, and the catalog is believed only while five of eight witnesses answer.
Guests cannot simply be counted, as they may answer both sides of a partition ([B940](b940-guests-on-both-sides-of-a-partition.md)).

## What was tried
A casting vote: a catalog that a majority had answered since it last started from disks needed only half, and any other needed a majority even to store. The test passed.
But a model that tested it on real processes had a file denied. A backup that runs release 0.1.0 stores with half, and so does any after `end-wait --yes`.
A restart just after the loss also stopped stores. The right answer wins, so it was undone.

## What no fix can reach
With at most 2(n−k) invited hosts, split them into two parts of at most n−k. A fix must go on with either part gone, and also after a plain restart.
So stop the second part, and write a version. Then stop the first part, start the second, and put the keeper's disk back from before the write.
Let the guests say nothing of the write, as they may: a closed network promises not to depend on them.
The keeper now sees just what it would after a plain restart with n−k hosts gone, so it would give the old version as the latest. It can be right or available there, and the right answer wins.

## The narrower rule
A second model found that sound, by reading, but it needs a restart. The bug showed with none, and after one 779d6422 refuses names too.
A catalog that starts from disks with half of its witnesses takes plain files, but no version, and cannot change its witnesses. So keepers that have run throughout still have the latest heads.
They could serve names, and withhold only `not_found`. The casting vote gave them both, and it was a denied file that undid it.
What would remain is a copy that runs 0.1.0, or that the admin has told to go on, as in [B21](b21-second-catalog.md).

We built that: a keeper that a quorum had answered in the present generation gave heads while half of the witnesses answered. The tests of this bug and of [B2072](b2072-emptied-hosts-stop-names.md) then passed.
But a keeper that was cut off with half, and replaced, gave version 1 as the latest after a later one was acknowledged, and two writers each created the same key. Each showed in three runs of three on fake time.
That is [B1701](b1701-a-replaced-keeper-serves-an-old-version.md) again, so it was not kept. Such a keeper sees just what this bug's does, unless guests tell it more.
Only new keepers that refuse names for good without a majority, whatever the admin says, would make the rule safe. A network could then not outlive half of its hosts.

## Tests
`TestNamesGoOnWithoutNMinusKInvitedHostsWhereGuestsRemain` in `internal/keeper/tests` is the expected failure. `TestAKeeperWithHalfOfItsWitnessesGivesNoOldVersionForTheLatest` has the history that a fix must not get wrong.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds, and B2072 is the same bug. World B takes the admin's error of [B21](b21-second-catalog.md).

It needs no restart. The keeper has run throughout, and half of its witnesses fall silent.
- In world A they are dead, and nothing else has happened.
- In world B they are only cut off, and so is the admin, who has replaced the keeper on that side and run `end-wait --yes`. A later version of a name has been acknowledged there.

The keeper, its half of the witnesses and its clients have had the same messages in both. Guests cannot tell them apart: they may answer both sides, and a closed network promises not to depend on them.
So a head that is given in A is given in B, where it is old. To serve names in A, the far side must never take a version with half of the witnesses, whatever its admin says.
But that side sees just what it would if the keeper and the near half were dead, and names would then be stopped for good. So one of three must give: a right head (P82), names with no admin (P3), or any way to outlive half of the hosts.
The right answer wins, and the admin's one command is the way on. Both attempts above met exactly this history.

## What a user sees
If half of a closed network's invited hosts go at once, names' latest versions and S3 are `unavailable` until they return, or the admin runs `end-wait --yes`. Guests do not help.
To bear the loss of n−k hosts, invite over twice that many: 33 at 8 of 24. `status` warns until then.
