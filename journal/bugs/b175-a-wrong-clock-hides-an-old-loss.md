# B175: a keeper's wrong clock hides the age of a loss, so `status` does not warn

Status: partly fixed.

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
`status` warns at once of a loss whose date is still to come. A gone host's unlisted files are forgotten only once the keeper has itself known for a day that it is gone.

## What is left, and what was tried
A keeper first sees a date when it makes a report, and forgets it when it restarts. If the date has passed by then, nothing shows that it was wrong: the record is the same as that of a later loss.
The order of repairs, a host's age and the day of an offence still go by the wall clock.

*Left to try:* have gossip warn of a keeper whose clock differs by over a grace. That would not help a lone keeper.

## Cost
Up to 131,072 dates in a keeper's memory. A keeper that never runs for a day keeps the unlisted files of gone hosts.

## Tests
In `internal/keeper/report`, `TestALossAgesThoughTheClockThatDatedItWasAhead` and `TestALossThatIsDatedInTheFutureIsWarnedOfAtOnce`. In `recovery`, `TestAHostsWordOutlastsItByAWeek`.
Expected failure: `TestALossHasItsAgeAtAKeeperThatSeesItLate`.

## Attacked
A tester who wrote none of the fix read `KnownFor`, and ran nothing with a wrong clock. B262's fix added one more date that went by the wall clock, and B393's took it out.

## Known issue
If a keeper's clock is ahead when it finds a loss, and a keeper first reports on that loss after its date has passed, as after a restart, `status` shows it as younger than it is. The warning of a late repair
then comes late. A clock that is behind raises that warning falsely. The count of lost slots stays right. Keep the keepers' clocks set, for example with NTP.
