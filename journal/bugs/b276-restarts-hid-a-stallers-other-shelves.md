# B276: while keepers kept restarting, a staller with many shelves lost only a few at a time

Status: fixed.

## How it showed
Found by the simulator: seed 72112 at f2a4529 with the fixes of B274 and B275, traced by a developer who wrote none of the code at fault. A host stalled on all its proofs while its keeper restarted every
three minutes. It lost three or four shelves in each eight minutes, and the last after 32 minutes (P4, P55).

## Cause
A keeper has only a twelfth of a host's challenges open at once, or four, unless the host has stalled within the grace. Only its memory knew of the stall, so each restart closed that window again.

## Fix
A keeper that takes a host over dates its last stall from the offence in the catalog (`ResumeStalls` in `judge/conduct.go`).

## Cost
A slow, honest host that was blamed for a stall within two graces may get up to 64 challenges at once from a new keeper, which has yet to see that it is loaded.

## Tests
`TestAHostThatStallsOnManyShelvesLosesThemAllWhileTheKeeperKeepsRestarting` in `keeper/tests/proofs`. With the fix, the seed's slowest repair takes 15½ minutes.

## Attacked
By a model that wrote none of it, on real processes. An honest host with 70 shelves and a fresh stall on its record ran a quarter of the time, while its keeper restarted every 7 s, at a deadline of 60 s. It got no further offence, was never gone, and every file ended whole.
Not tried: a slow link, or the first case, since a host whose disk was taken away was dismissed for failed reads first.

A second model only read the change, and found nothing.
