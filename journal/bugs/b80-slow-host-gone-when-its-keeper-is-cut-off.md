# B80: a keeper that was cut off declared a slow, honest host gone

Status: fixed.

## How it showed
`not-robbed` broke in process seed 9305, and in about one simulator seed in 60 with `--faults keeper-one-way,keeper-blind,host-slow`. The keeper passed its
quick hosts to other keepers, and gave the slow one's shelves away. No slot was lost.

## Cause
Probers wait two beats, so they miss a slow host even when they can reach it. Only its own keeper's pings waited for the whole grace. Once that keeper
was cut off, the probers seemed to confirm the silence.

## Fix
Beside the ordinary probes, two other keepers are asked to wait a whole grace for a silent host (`members/probes.go`). A late answer to any keeper starts the
grace again. If the host's own keeper has still heard nothing after a grace, it passes the host to the keeper that did. A late answer does not count towards
a keeper's suspecting itself, or a few slow hosts could stop its clock.

## Cost
Up to two calls in 30 s for each silent host that has seats. A host that dies while it is slow can be gone up to a grace later.
A lone keeper has nobody to ask: a slow host that it alone cannot reach has one grace, where a quick one has two.

## Tests
`TestASlowHostIsNotGoneWhenItsKeeperIsCutOffFromIt` in `internal/keeper/tests/members`.

## Attacked
A second model had a host answer only the patient probes, to be passed from keeper to keeper. Its seat was rebuilt in 15 minutes.
