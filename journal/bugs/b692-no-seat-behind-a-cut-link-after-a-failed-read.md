# B692: a host that had once failed readers got no seat from a keeper that could not reach it

Status: fixed.

## How it showed
[B560](b560-one-broken-link-stopped-a-keepers-repairs.md) left this case, and a developer showed it on real processes. An honest host took no new connections for a while, and was given one failed read.
Later it was the only free host, and one keeper of three could not reach it. A holder died, and 6 of 15 files were not whole after the deadline (P4).

## Cause
Before it seats a host that has ever failed readers, a keeper reads from the new shelf under a new key. That read was never relayed, so it failed every time.

## Fix
That read goes through the keeper's relay for the host, if it has one (`probe.ReadByAnyPath`). The host still sees only a new key. Reads on which an offence can rest stay direct.

## Cost
None is known. A relay that holds the read up makes the move fail, as it can with the first proof.

## Tests
`TestAHostBehindACutLinkThatHasFailedReadersIsSeatedIfItServesThem` in `internal/keeper/tests/keepers` fails without the fix, and also checks that a host that still fails readers gets no seat.
On real processes the loss was repaired in 19 s, of a deadline of 60.

## Attacked
By a model that wrote none of the fix, on real processes. The relay was paused for 25 s just after it was chosen. The loss was repaired in 48 s, of a deadline of 60, and the host was given no further failed read (one run).
