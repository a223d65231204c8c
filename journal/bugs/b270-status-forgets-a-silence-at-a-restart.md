# B270: for ten seconds after a keeper started, `status` showed no trace of a host that had long been silent

Status: fixed.

## How it showed
Found by the simulator: seed 532 at f0810d7, and seeds 71064, 71102, 71104, 71364 and 71404 at 1f399a5, traced by a developer who wrote none of that code.
The keepers restarted every few minutes, so a dead host was declared gone only by its saved downtime, after about 15 minutes. That is within the deadline, and `status` warned of the
silence meanwhile. But a `status` in the first two beats of a keeper's life neither counted the loss nor warned of it, against P46.

## Cause
Reports went by the status that pings give a host. It is empty until the first ping has been answered, or has been open for two beats.

## Fix
Until then, the downtime in the catalog stands for the silence (`Silence` in `view/host.go`).

## Cost
A host that was down lately, and has come back, counts as silent until it answers the new keeper's first ping.

## Tests
`TestAKeeperThatHasJustRestartedWarnsOfAHostThatHasLongBeenSilent` in `keeper/tests/members`.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, the only keeper was killed every 0.8 of a grace while a holder was dead and no host was free. Of 1,364 answers to `status`, each that came two graces or more after the death counted the loss or had a warning.
A deadline after a short absence, such restarts showed no false loss.
