# B170: while all keepers kept restarting, a host that stalled kept its seats

Status: fixed.

## How it showed
Found by the simulator, which let no keeper run for a whole grace (`keeper-restart-turns`). A host that stalled its proofs, or trickled its reads, kept its seats for as long as that lasted: up to 89 minutes,
in seeds 529, 573, 574, 575, 589, 642 and 651. A dead host was found, but its loss was dated from the last restart, so `status` warned late (626, 645).

## Cause
The timers of a challenge and of a read probe, and the date of a silence, were only in the keeper's memory.

## Fix
The wait for a challenge is saved with the seat's fault, and the next keeper adds its own. A keeper that is new to a host times a read that makes no headway in the same way, and saves that with the
complaint (`audit/check.go`). The limits are those of [B36](b36-stallers.md) and [B32](b32-mostly-down.md). A host's downtime is saved with its date.

Each keeper must ask again, so a slow host may never be waited for long enough. A wait within the grace is therefore saved only as far as the host has answered pings that were sent later.

## Cost
More writes to the catalog for hosts that are late. While no keeper stays for its answer, a host with prompt pings and slow proofs is taken for a staller, and can lose shelves.
The other way round, a staller that also answers no ping within a keeper's life cannot be told from a slow host, and keeps its seats until one keeper stays for a grace. `status` warns that its proofs are overdue.

## Tests
`TestAHostThatStallsLosesItsSeatWhileTheKeeperKeepsRestarting` and `TestADeadHostsSilenceKeepsItsDateWhileTheKeeperKeepsRestarting` in `internal/keeper/tests/proofs`.
`TestASlowHostKeepsItsSeatWhileTheKeeperKeepsRestarting` guards the other side.

## Attacked
A model that tested repair, and wrote none of the code, killed a lone keeper in every grace for 16 graces, with processes, and no seat moved. The tests fail with the saved wait for a challenge, the saved time of a read, or the date of a silence taken out.
Nothing tested that a host which stalls through a change of keeper is blamed. `TestAHostThatStallsThroughAChangeOfKeeperIsBlamed` now does, and fails without that rule. The seeds were not run again.
