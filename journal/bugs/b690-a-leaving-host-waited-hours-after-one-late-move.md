# B690: a leaving host waited for hours after one late move

Status: fixed.

## How it showed
Noticed by the author of [B560](b560-one-broken-link-stopped-a-keepers-repairs.md), and shown on real processes. A host was leaving, and the only free host could not call the others for a short while.
Its rebuilds failed after their turns. A deadline and a half after the links were back, no shelf had moved and `host leave` had not ended (P48, P78). Without the fault it took a second.

## Cause
After a late failure of a move on which no acknowledged slot depends, the planner asked no host that had failed that shelf for four hours. That is meant for a host that never finishes.

## Fix
For a shelf that its holder is giving up, the pause starts at 90 seconds, and doubles with each late failure up to four hours (`planner/planner.go`). Holes in partial files wait as before.

## Cost
A host that never finishes is asked about eight more times for each such shelf, and only if no other host can take it. After a long fault, the wait can be about as long as the fault was.

## Tests
`TestALeavingHostsShelfIsSoonTriedAgainAndThenEverLessOften` in `internal/keeper/repair/planner` fails without the fix. On real processes `host leave` ended 4 s after the links were back.

## Attacked
By a model that wrote none of the fix, on real processes. At a deadline of 30 s, the only free host could not call the others for 110 s. The shelves moved 25 s after the links were back, and in 6 s if the leaving host died then (one run each). A hostile host was not tried.
