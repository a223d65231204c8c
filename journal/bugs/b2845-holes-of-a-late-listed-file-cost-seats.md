# B2845: a file that the keepers learn of late, and cannot rebuild, can have sound hosts replaced

Status: open. Effect: repair.

## How it showed
Seed 368 of the simulator broke `not-robbed` once, while [the offences were being changed](../repair-must-not-feed-itself.md). It passed some commits later. No host that lost a seat had an offence.
During `thief-lies` a keeper listed one more file that the shelves kept. Five hosts lacked it, and could not rebuild it. After the catalog had gone back to a backup they admitted the loss, and four of their seats moved.

## Cause
It was not traced. The judge allows this where a thief has put junk in a list, and has no record of junk for that fault. So the judge may be at fault, or the keeper may have listed a file that too few shelves had.

## Tests
`TestAFileThatIsListedAfterARestoreAndCannotBeRebuiltCostsNoSeat` in `internal/keeper/tests/recovery` is expected to fail. There k holders add the file, and keep it from the others.
So this is probably [B731](b731-a-league-after-a-lost-catalog.md) with a backup in place of a lost catalog, and one fix should end both.

## Known issue
If a group's list gains a file that cannot be rebuilt, sound hosts of that group may have their shelves moved. No acknowledged file is at risk from that.
