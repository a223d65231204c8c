# B34: slow, honest hosts kept their rebuilds past the deadline

Status: fixed.

## How it showed
In a swarm of 24 hosts, three had a quarter of the link that they were told. One other host was killed, and the last slots healed after 1.4 to 2 deadlines.

## Cause
A shelf's turn is its traffic at a twelfth of a typical link. For a large shelf that can be longer than the deadline, and no second host began before it was over.

## Fix
After one move's time, a rebuild that at its reported pace will miss the deadline, and needs longer than a new host would, has had its turn, in a storm too (`planner/clock.go`).
A second host begins beside it, and its own host is a last resort for a deadline. A host's word can only shorten its turn. With only k quick sources the rule
does not apply, since the sources then set the pace.

## Cost
Some shelves are rebuilt twice at once. In one run each of the case above, the last slot healed at 1.42 deadlines before, and at 0.50 after.
The extra traffic in an ordinary storm has not been measured.

## Tests
`TestASlowRebuildGetsASecondHostBeforeItsTurnIsOver` in `internal/keeper/tests/repair`.

## Attacked
A second model undid the fix and saw its test fail. In one more run of the first case the last slot healed at 0.59 deadlines, and no sound slot was taken.
