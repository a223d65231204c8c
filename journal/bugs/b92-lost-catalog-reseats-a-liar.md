# B92: a lost catalog gives a seat back to a host that had lost it

Status: open.

## How it showed
`drill promises --seed 9303` at cf1cc3d broke `repaired` (P4). Two liars had lost their seats in a group that also had a miscoded file. Every keeper then lost its disk.
The liars got their seats back, and kept them for about one and a half deadlines. Good copies of both slots were on other hosts throughout, and every read was right.

## Cause
No successor can make the miscoded file's slot, so the old shelf is never handed over. If the recovery scan hears it first, it takes the vacant seat. The higher
assignment displaces a holder only by proving every listed file (`prove` in `recovery/actions.go`), and the write-off that excused that slot was lost with the catalog.
The test below confirms this: without the miscoded file, the successor gets its seat.

## What was tried
There was no time for a fix.

*Left to try:* give the seat to the higher assignment if it proves all that its shelf has, with holes for the rest, and keep the old shelf as a source for those.

## Cost
None.

## Tests
Expected failure: `TestALostCatalogGivesNoSeatBackToAHostThatLostIt`, in `internal/keeper`.

## Known issue
After every keeper's disk is lost, a host that had been replaced for lying can get its seat back, if its group also has a wrongly encoded file. It counts as sound until it is caught
again, which can take longer than the deadline. No slot is destroyed, and reads still return only right bytes.
