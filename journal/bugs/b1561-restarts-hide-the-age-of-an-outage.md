# B1561: while no host answers, each restart of the keepers hides how long the hosts have been away

Status: open. Effect: repair.

## How it showed
Found by the simulator: seed 52595 at 2e387c5, first listed under [B1315](b1315-rare-mixes-of-faults.md). For 12 minutes `status` neither counted nor warned of a mostly-down host's 22 slots. All other hosts had been away for 35 minutes, and the keepers kept restarting.

## Cause
The date of a silence is saved only with its downtime, and a silence that no prober can confirm is no downtime.

## What was tried
The date of an excused silence was saved in the host's record. The age in the test below was then right, 27 minutes where it had been 3. But the seed still broke `counted` and `warned`, so that was not kept.
Its host answers now and then, which clears such a date. Its unconfirmed downtime would probably have to be saved too.

## Tests
Expected failure: `TestALossAgesWhileNoHostAnswersAndTheKeeperKeepsRestarting` in `internal/keeper`.

## Known issue
If nearly all hosts are away and the keepers restart, `status` dates the outage from the restart. It still warns that too few hosts answer.
