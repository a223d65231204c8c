# B9: a replayed ticket crashed the hosts that rebuilt its group

Status: fixed.

## How it showed
An operator stored a few wrongly encoded files of 1,000 bytes, and kept their tickets. When one of the group's hosts died, it sent those
slots to the host that was rebuilding the shelf, which ended with `index out of range`. Each crash caused more rebuilds: 16 of 19 hosts
crashed in one run. One failed read of the disk and one wrong share did the same during a repair in place, with no operator at fault.

## Cause
A slot that fails its root is tried again after the others. A block that is on the shelf by then is reused, and came with a row that had no
room for pieces. The search for the lying helper indexed that row. The slot could get there because a ticket names no host and never
lapses at one, and a shelf is not sealed until it has been rebuilt.

## Fix
- `run.restore` refuses a row with fewer than k pieces. Every row is now made by `newRow` too, and a slot's claims have one entry for each stripe from the start.
- A host takes no upload for a shelf that it is rebuilding. Old tickets could otherwise put abandoned files on each new shelf.

The other indexes, lengths and counts that a host decodes were read through: reads, probes and their evidence, rebuild and copy orders,
tickets, challenges and helpers' replies. Each is checked before it is used.

## Cost
None.

## Tests
`gather`: `TestASpoiledSlotThatArrivesBeforeItsSecondTryIsKept` and `TestARepairOutlastsAFailedReadAndAWrongShare`, which both panic without the first fix.
`host`: `TestAnOldTicketPutsNothingOnAShelfThatIsBeingRebuilt`.

## Attacked
A second model ran the first attack again with processes, and none of 19 hosts crashed. The tests fail without each part of the fix.
