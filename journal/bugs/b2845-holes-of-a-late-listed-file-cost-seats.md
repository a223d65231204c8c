# B2845: a file that the keepers learn of late, and cannot rebuild, can have sound hosts replaced

Status: fixed.

## How it showed
Seed 368 of the simulator broke `not-robbed` once, while [the offences were being changed](../repair-must-not-feed-itself.md). It passed some commits later. No host that lost a seat had an offence.
During `thief-lies` a keeper listed one more file that the shelves kept. Five hosts lacked it, and could not rebuild it. After the catalog had gone back to a backup they admitted the loss, and four of their seats moved.

## Cause
It was not traced. The judge allows this where a thief has put junk in a list, and has no record of junk for that fault. So the judge may be at fault, or the keeper may have listed a file that too few shelves had.

## Fix
It is [B731](b731-a-league-after-a-lost-catalog.md), with a backup in place of a lost catalog. A seat with holes no longer goes to a shelf that has the same holes, so a file that cannot be rebuilt moves no seat.
B731 has what is left: a file that some hosts can rebuild, and the holder cannot.

## Tests
`TestAFileThatIsListedAfterARestoreAndCannotBeRebuiltCostsNoSeat` in `internal/keeper/tests/recovery` was the expected failure.
