# B1302: a swarm paced no stores until it had sealed a group

Status: fixed.

## How it showed
In some runs of `drill links --cases flood`, a hundred tickets were on their way at once, where there should be about twenty. Fetches took 20 s, and then the gateway refused them.

## Cause
Tickets are paced by the link of the host of a typical shelf, and shelves of open groups do not count. With no other, the link was unknown, and then nothing waits.
The drill stores about a group's worth at each keeper before its flood, so it was chance whether one had been sealed.

## Fix
While no host has such a shelf, the link is the median of the machines (`placement.DownLink`). Whoever has most of the machines can then slow each keeper to a ticket a second, until a group is sealed.

## Tests
`TestAFloodWaitsForTheLinksBeforeAnyGroupIsSealed`, in `internal/keeper/tests/store`. Without the fix, all 30 of its offers get their tickets at once.
