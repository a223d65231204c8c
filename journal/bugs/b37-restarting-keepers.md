# B37: while keepers kept restarting, no dead host was declared gone

Status: fixed.

## How it showed
With every keeper restarting every four minutes, a dead host's slots were not rebuilt in two deadlines. That held for three keepers that never lost their quorum, too.

## Cause
A silence was timed only in memory, so some one keeper had to run for a whole grace.

## Fix
The host's balance of downtime ([B32](b32-mostly-down.md)) is saved in its record, and the next keeper goes on from it. A keeper that has only just met the host saves it every
few beats, and a settled one every half grace. Only time that a keeper has seen and probers have confirmed is in it, so a keeper's own outage adds nothing.
A saved balance may be stale, and never makes a host gone until the new keeper has missed it too.

## Cost
About two more writes to the catalog for each host that dies, and up to 20 under a keeper that has just started. Under restarting keepers a host is gone after 2½ graces of
observed silence, and not one. Keepers that run for well under a minute at a time see too little of it to keep the deadline.

## Tests
`TestADeadHostLosesItsSeatWhileTheKeeperKeepsRestarting` in `internal/keeper/tests/members`.

## Attacked
A second model undid the fix and saw its test fail, and found no way round it by reading.
