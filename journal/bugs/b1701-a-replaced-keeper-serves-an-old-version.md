# B1701: a keeper that was cut off and replaced gave an old version as the latest, and took writes

Status: fixed.

## How it showed
Found by a model that reviewed the known bugs, on fake time. The old keeper had half of the hosts. Two writers each created the same key, one at each keeper (P82, P83).

## Cause
`not_found` needed hosts to go on answering. A name's head did not.

## Fix
Both need a quorum of the [witnesses](../witnesses-of-each-write.md), which has the cost. An old keeper that still has that quorum is [B21](b21-second-catalog.md).

## Tests
`TestAReplacedKeeperGivesNoOldVersionForTheLatest` and `TestOnlyOneOfTwoCatalogsCreatesAKey` in `internal/keeper/tests/names`.
