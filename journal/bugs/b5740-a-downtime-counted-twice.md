# B5740: a restart soon after the keepers' downtime added that time to a loss's age again

Status: fixed.

## How it showed
A model that tested the fix of [B175](b175-a-wrong-clock-hides-an-old-loss.md) found it on real processes, in two runs of two. It was a regression, and no release had it.
A lone keeper was down for over a grace, and was restarted twice soon after its return. `oldest_loss_seconds` was 122 for a loss of 69 s, with all clocks right (P51).

## Cause
A host repeats its answer to `Unpinged` for a grace. By then the keeper has saved ages that include that silence, and `addDowntime` added it at every start.

## Fix
The keeper says for how long it has run, and the host leaves out a silence that ended before that. The same model wrote it, and its script then gave 70 s for a loss of 70 s.
The keeper allows up to a second for its call to arrive. By reading, a restart within that second would still have counted twice, so it waits as long before it adds the time.

## Cost
The downtime shows up to a second later. A keeper that stops between its first pings and its next save does not get the downtime from the hosts again. The age then goes by the wall clock, which is short only in B175's case. That is from reading.

## Tests
`TestADowntimeCountsOnceIfTheKeeperRestartsSoonAfter` in `internal/keeper/tests/status` fails if the host ignores the request.
