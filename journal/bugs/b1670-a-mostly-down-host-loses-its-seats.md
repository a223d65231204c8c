# B1670: a host that is down more than it is up loses its seats, though each outage is under five minutes

Status: open. Effect: repair.

## How it showed
A model that compared the documents with the promises found it. P33 says that a host that is back within five minutes loses nothing. The volunteers' guide adds an exception.

## Cause
Keepers add up a host's downtime on purpose. Otherwise a host that came back for seconds at a time would count as a holder, though readers could seldom reach it (P3, P4).
To keep all three promises, the slot would need a second holder while the first kept its seat. That has not been tried.

## Tests
Expected failure: `TestAHostThatIsAlwaysBackWithinTheGraceKeepsItsSeat` in `internal/keeper`.

## Known issue
The host is not banned, and gets new shelves once it stays up.
