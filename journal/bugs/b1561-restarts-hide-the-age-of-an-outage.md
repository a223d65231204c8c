# B1561: while no host answers, each restart of the keepers hid how long the hosts had been away

Status: fixed.

## How it showed
Found by the simulator: seed 52595 at 2e387c5, first listed under [B1315](b1315-rare-mixes-of-faults.md). For 12 minutes `status` neither counted nor warned of a mostly-down host's 22 slots. All other hosts had been away for 35 minutes, and the keepers kept restarting.

## Cause
The date of a silence was saved only with its downtime, and a silence that no prober can confirm is no downtime.

## What was tried
The date of an excused silence was saved in the host's record. The age in the test below was then right, 27 minutes where it had been 3. But the seed still broke `counted` and `warned`, so that was not kept.
Its host answers now and then, which clears such a date.

## Fix
The host's record now has its whole `judge.Spell`: the date of the first of a run of long silences, confirmed or not, which a brief return does not clear. It replaces the guess that a new keeper made from the saved downtime. The seed passes.

## Cost
Up to three more writes to the catalog for an outage of over 150 s.

## Tests
`TestALossAgesWhileNoHostAnswersAndTheKeeperKeepsRestarting` and `TestALossAgesWhileTheOnlyHostIsMostlyDownAndTheKeeperKeepsRestarting` in `internal/keeper/tests/repair`.
