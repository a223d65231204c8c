# B2072: names and S3 wait for the admin if half of a small network's hosts are away at once, and return with empty disks

Status: limit.

## How it showed
A model that tested the fixes emptied three of six hosts at once, at 2 of 6, on real processes (P10, P17, P286, P290). The keeper was never touched.
In both runs all hosts were `good`, but after the deadline `ls NAME` still exited with 4, and an S3 put got 503. Names went on if the hosts kept their disks, or were emptied 8 s apart.
`status` is not sure, and gives no warning. The error speaks of a new network, and `end-wait` says to start three hosts that are running.
`end-wait --yes` ends it, but the catalog then counts as lost: names need a resume, and `not_found` is gone for good.

It is a regression from 779d6422, which held in both of its runs.

## Cause
It is the cost of the fix of [B1907](b1907-emptied-witnesses-still-vouched.md). From reading: `CanTestify` counts a witness only if it has a tally, and `awaitsTestimony` gives it none until enough witnesses vouch for the catalog, which needs those same hosts.
An empty host also took back the answer that it had given a moment before, with its disk.

## Fix
An answer now counts for its full four beats. So hosts that are back within that time, as in the runs above, are given a tally, and names go on.
If they take longer, `status` sets `awaits_admin` and says why, and `end-wait` no longer calls them away. The error of `ls` points to `status`, and no longer speaks of a new network.

## What is left
While the three were away, a backup of the keeper may have run with them and with new hosts. It must take stores, since it sees just what a keeper does that restarts after three hosts have gone.
Once the three are emptied, no host that the first keeper knows has a trace of those stores, though the new hosts have their files. So the first keeper sees the same whether or not it lacks files.
[B1907](b1907-emptied-witnesses-still-vouched.md) had such a file denied on real processes. The right answer wins.

We called the rest a limit for that reason. A second model found, by reading, that it holds only for `not_found`. With half of the witnesses that backup takes no version, so the first keeper's heads are still the latest.
But it does take versions after `end-wait --yes`. [A rule that lets names go on](b1692-guests-do-not-keep-names-going.md#the-narrower-rule) was built, gave an old version as the latest, and was not kept.

## Tests
`TestNamesGoOnAfterHalfOfTheHostsReturnAtOnce` in `internal/keeper/tests/witnesses`. `TestStatusAsksForTheAdminIfHalfOfTheHostsReturnLateAndEmpty` has the expected failure.

## What to do
Replace fewer than half of the hosts' disks at a time. Otherwise run `end-wait --yes`, and resume the names.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds, and B1692 is the same bug. World B takes the admin's error of [B21](b21-second-catalog.md).

It is [B1692's](b1692-guests-do-not-keep-names-going.md#the-argument-for-a-limit), since a host that returns empty knows no more than one that is dead.
In world A the three were only off, and then emptied. In world B a replacement of the keeper ran with them and with new hosts, was given `end-wait --yes`, and took a version. The three were then emptied, and the new hosts are off.
Every running node has the same disk in both, and has had the same messages. So the keeper gives an old head in B if it gives any in A.
The only absence that leaves no room for B is one that is shorter than the time for which a replacement must wait, and that case is mended.
