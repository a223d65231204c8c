# B890: a large catalog took longer to rebuild than repairs waited

Status: fixed.

## How it showed
By etcd's measured rate, the target's 24 million seats needed over half an hour. Repairs began after five minutes, on seats that were only unrecorded.

## Cause
Each seat was a write of its own, and the wait was one grace whatever the size of the swarm.

## Fix
A group's seats are written together, and repairs wait while seats come back fast. See [Writing seats together](../writing-seats-together.md).

## Tests
`TestALostCatalogWritesAGroupsSeatsTogether` in `internal/keeper/tests/recovery`, and `TestRepairsWaitOnlyWhileSeatsComeBackFast` in `internal/keeper/view`.
