# B1940: under restored keepers, a slow host lost a seat for files that it had

Status: fixed.

## How it showed
Seed 33013 of `drill promises` broke `not-robbed` (P8), as part of [B1426](b1426-reads-hang-among-slow-and-lossy-hosts.md). A host that answered late lost two seats 21 s after the catalog had gone back in time, with no failed proof.

## Cause
The keepers listed a group's newer files within seconds, before the slow holder had answered its first ping. A holder that is not asked is taken to lack those files, so its seat got holes.
To repair them in place took it so many late answers that another host got the seat first. The drill's log has no line for holes, but a test on fake time shows the same course.

## Fix
Each holder that was not heard is now challenged for the files that the list has gained, and has a grace to answer. Those that it proves are no holes (`recovery/unheard.go`).
To wait for it before listing them would have delayed every group that has a frozen holder.

A model that wrote none of that found that the challenge ended with its keeper: with answers 270 s late and a restart after 200 s, the seat still moved.
So a keeper also challenges for its holes each host that leaves its first ping unanswered. That costs one challenge for each such shelf.

## Tests
In `internal/keeper/tests/repair`, `TestASlowHostKeepsItsSeatWhenAnOldCatalogListsItsNewerFiles` and `TestASlowHostKeepsItsSeatThoughTheKeeperRestartsAfterListingItsFiles`.
