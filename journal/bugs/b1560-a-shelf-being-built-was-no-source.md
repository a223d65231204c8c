# B1560: a group below k did not use the shelves that a stopped keeper had had rebuilt

Status: fixed.

## How it showed
Found by the simulator: seed 51441 at 2e387c5, first listed under [B1315](b1315-rare-mixes-of-faults.md). A repair took 35 minutes, and `status` said that a file which every fetch read had fewer than k slots in reach.

## Cause
An inventory took no shelf for a source while its host said that it was being built, since it would soon have its seat. But no keeper resumes a move in a group that has too few sources.

## Fix
Such a shelf is a source if its group is below k (`isSpare` in `keeper/recovery`).

## Tests
`TestAShelfThatIsBeingBuiltIsASourceOnlyIfItsGroupIsBelowK` in `recovery`.
