# B175: a keeper's wrong clock hides the age of a loss, so `status` does not warn

Status: open.

## How it showed
The documents say that no clock need be right (P74), and that `status` warns of an old loss whatever the cause (P47). With real processes at 6f841ff, a keeper's clock was an hour ahead
when a host was lost, and was then put right. No host was free. Nearly four deadlines later `oldest_loss_seconds` was still 0, with no warning of the old loss. With a right clock it warned.
With the program that `check/wrong-clocks` builds, the same figure jumped between 0 and 22 years. `slots_lost` was right throughout.

## Cause
A loss is dated by the wall clock of the keeper that finds it, and aged by that of the keeper that is asked (`noteLoss` in `report/ages.go`). The age is wrong by their difference.
The time through which hosts have been proved has no such fault: gossip corrects it for the other keeper's clock.

From reading, and not run: other dates in the catalog are compared in the same way. They decide the order of repairs (`seats.Sort`), whether a host is a day old (`members/hosts.go`),
which offences and bans fall within one day, and when a gone host's unlisted files are forgotten (`givenUp` in `recovery/unlisted.go`).

## What was tried
No fix.

*Left to try:* have each keeper note when it first saw a loss, by its steady clock, and report the greater age. Gossip could also warn of a keeper whose clock differs by over a grace.

## Cost
None.

## Tests
Expected failure: `TestALossAgesThoughTheClockThatDatedItWasAhead`, in `internal/keeper/report`.

## Known issue
If a keeper's clock is ahead when it finds a loss, `status` shows that loss as younger by as much, and its warning of a late repair comes late or never. A clock that is behind raises
that warning falsely. The count of lost slots stays right. Keep the keepers' clocks set, for example with NTP.
