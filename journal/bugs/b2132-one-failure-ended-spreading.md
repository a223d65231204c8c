# B2132: a group was never spread to a host that had restarted during the move

Status: fixed.

## How it showed
A model that tested the core found it on real processes. Six slots lay on five machines, and a sixth joined. Its host restarted once while a shelf was moving to it, and was not asked again.

## Cause
A misplaced shelf was never offered twice to one host, for as long as its keeper ran.

## Fix
Such a host is asked again after half a day. The wait doubles with each failure, up to four days.

## Tests
`TestTheOnlyHostToSpreadToIsAskedAgainAfterAFailure` in `keeper/repair/planner`.
