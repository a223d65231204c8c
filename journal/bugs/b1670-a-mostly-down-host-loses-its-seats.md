# B1670: a host that is down more than it is up is replaced, though each outage is under five minutes

Status: open. Effect: repair.

## How it showed
A model that compared the documents with the promises found it. P33 says that a host that is back within five minutes loses nothing. The volunteers' guide adds an exception.

## Cause
Keepers add up a host's downtime on purpose. Otherwise a host that came back for seconds at a time would count as a holder, though readers could seldom reach it (P3, P4).
To keep all three promises, the slot would need a second holder while the first kept its seat.

## What was tried
Downtime made no host gone. Its shelves counted as at risk, and were rebuilt at once without changing hands. The test below then passed.
But six simulator seeds of six broke `repaired` under `host-mostly-down`, with slots lost for up to 43 minutes. Such a copy has no seat, so nobody challenges or counts it. A seat would need two audited holders.

Its shelves are now [standbys](../standbys.md), so it can get a seat back later with no transfer. It still loses the seat first.

## Tests
Expected failure: `TestAHostThatIsAlwaysBackWithinTheGraceKeepsItsSeat` in `internal/keeper/tests/members`.

## Known issue
The host is not banned, and gets new shelves once it stays up.
