# B175: if every node is down while the keepers' clocks are put back, `status` gives a loss too small an age, though it warns

Status: partly fixed. Effect: misleading.

## How it showed
The documents say that no clock need be right (P74), and that `status` warns of an old loss whatever the cause (P47). With real processes at 6f841ff, a keeper's clock was an hour ahead
when a host was lost, and was then put right. No host was free. Nearly four deadlines later `oldest_loss_seconds` was still 0, with no warning of the old loss. With a right clock it warned.
With the program that `check/wrong-clocks` builds, the same figure jumped between 0 and 22 years. `slots_lost` was right throughout.

## Cause
A loss is dated by the wall clock of the keeper that finds it, and aged by that of the keeper that is asked (`noteLoss` in `report/ages.go`). The age is wrong by their difference.
The time through which hosts have been proved has no such fault: gossip corrects it for the other keeper's clock.

From reading, and not run: other dates in the catalog are compared in the same way. They decide the order of repairs (`seats.Sort`), whether a host is a day old (`members/hosts.go`),
which offences and bans fall within one day, and when a gone host's unlisted files are forgotten (`givenUp` in `recovery/unlisted.go`).

## Fix
Each keeper notes, by its steady clock, when it first saw a date (`KnownFor` in `keeper/node`). A loss or a complaint is as old as the greater of that and what the date says.
It saves those times on its disk, and tells them to a keeper that has just started (`node/dates.go`).
`status` warns at once of a loss whose date is still to come. A gone host's unlisted files are forgotten only once the keeper has itself known for a day that it is gone.

## Time with no keeper
Only the wall clock measures that. If it was ahead when a loss was dated, and is put right while every keeper is down, the age is short by the lesser of the error and that downtime.
No keeper can know: it sees the same disks and the same clock as after a shorter downtime with a clock that was always right. We first called that unfixable. But only the age cannot be known, and `status` can say so.

So `status` warns of every loss that was there when the keepers started, until it is repaired (`precedesRestart` in `report/ages.go`). Keepers time their own unbroken run just as they time a loss's date, but never save that,
and a loss that they have known for about as long, or longer, is from before. That compares no dates. A keeper that starts beside running ones learns both times from them, and so does not warn.
`oldest_loss_seconds` can still be short in that case, and a clock that is behind makes it long. A clock in the catalog would not end the first, since it too stands still with no keeper.

We tried a warning for any loss that keepers had timed for two graces less than its date says. That covered a clock 15 minutes fast, and not one 25 minutes fast, so it was not kept.

The order of repairs still goes by the wall clock. A host's age and its offences are [B1941](b1941-a-fast-clock-kept-hosts-new.md).

## Cost
Up to 131,072 dates in a keeper's memory. While there is a loss, it writes a file of up to 20 KiB eight times in a grace. A restart of all keepers warns even of a young loss. Gossip has a new field, which an earlier version ignores.

## Tests
In `internal/keeper/report`, `TestALossAgesThoughTheClockThatDatedItWasAhead` and `TestALossThatIsDatedInTheFutureIsWarnedOfAtOnce`. In `recovery`, `TestAHostsWordOutlastsItByAWeek`.
In `keeper/tests/repair`, `TestALossThatAWrongClockDatedKeepsItsAgeAtAKeeperThatStartsLater`. For time with no keeper, `TestALossIsWarnedOfByAKeeperThatSeesItLate` and `TestStatusWarnsOfALossFromBeforeATimeWithNoKeeper`, neither on real processes.

## Attacked
A model that wrote none of the fix read `KnownFor`, and ran nothing with a wrong clock. B262's fix added one more date that went by the wall clock, and B393's took it out.
The author of the saved times restarted a lone keeper on real processes, with its clock put back by 45 s. A loss of 56 s showed as 54 s old, with the warning. Without the saved times it showed as 11 s old, with none.

Another model ran three keepers with right clocks, one of them of the previous release. A loss kept its age through a spoiled file of ages and a restart of all three, and a later loss began at zero.

## Asking the hosts
A host knows when it was last pinged. We first had keepers add the least time that any host gave ([the patch](../unmerged/b175-attempt.patch)). One host that said a nanosecond then made a loss of over 200 s 25 s old again, in three runs of three.

A keeper that starts with saved ages now asks its [witnesses](../witnesses-of-each-write.md), and adds the longest time that over half of them have run with no ping (`witness/downtime.go`). They go by their steady clocks.
It saves no ages while they do not answer, or a time in which it ran and was cut off would count twice. That costs one new call to each witness at a start. An earlier version refuses it, and counts as zero.
The tests are `TestALossKeepsItsAgeIfAClockIsPutBackWithNoKeeper` and `TestATimeInWhichAKeeperWasCutOffCountsOnce` in `keeper/tests/status`. A model that ran it on real processes found [B5740](b5740-a-downtime-counted-twice.md).

## What is left
The age is still short by a downtime of under a grace, or if half of the witnesses have restarted too, or at a keeper that has lost its own file of ages. `status` then warns all the same, and counts the shelves in `shelves_lost_untimed`.
The age of the oldest unproved slot is short for a proof period. `stat` does not go by that ([B3262](b3262-a-bound-on-proofs-spanned-a-time-with-no-keeper.md)).
Expected failure: `TestALossKeepsItsAgeIfAClockIsPutBackWithEveryNodeDown`.

## Why no rule ends it
A model that did not write this argument tried to break it, by reading. It holds only if the machines reboot. Otherwise a saved boot ID and `CLOCK_BOOTTIME` would time the downtime, even under a grace, so the bug stays open.

In world A every node is down for an hour, and the clocks, which were an hour fast, are put right meanwhile, as on one machine or with one bad time server. In world B the clocks are right, and the nodes are down for a moment.
Every disk and clock then reads the same in both, and in B the smaller age is the true one. So no figure is right in both, and all that `status` can do is to say that it has not timed the loss, as it does.
If only the keepers' clocks were wrong, restarted hosts could give wall-clock times. But a keeper cannot tell that from wrong clocks on the hosts (P74), and would then age losses that it had right.

## Known issue
Alert on the warnings of `status`, and not on that figure alone.
