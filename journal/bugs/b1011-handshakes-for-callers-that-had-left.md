# B1011: an abrupt start of all hosts still fed itself

Status: fixed.

## How it showed
8,000 hosts started in one instant, with all keepers on one core. After 200 s only 3,336 were good.

## Cause
42% of the keepers' time went on handshakes with callers that had given up while they waited in the backlog, so those behind them gave up too.
Each host also needed four handshakes, its link's meter called again every 2 s, and a join that waited for etcd was made again at the next keeper.

## Fix
A keeper passes over a caller that has hung up, and answers `busy` to a join that it is still recording. A host joins first at the keeper that will ping it,
and measures its link only then. [The target on many machines](../the-target-on-many-machines.md) has the gain of each.

## Tests
`TestACallerThatHasGivenUpIsNotLetIn` in `internal/keeper/load`, `TestAJoinThatWaitsForTheCatalogIsAnsweredWithinABeatAndCalledBackOnce` in `internal/keeper/members`,
and `TestThousandsOfHostsAreEnrolledInAFewWrites` in `internal/keeper/catalog`.
