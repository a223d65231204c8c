# B92: a lost catalog gives a seat back to a host that had lost it

Status: fixed.

## How it showed
`drill promises --seed 9303` at cf1cc3d broke `repaired` (P4). Two liars had lost their seats in a group that also had a miscoded file. Every keeper then lost its disk.
The liars got their seats back, and kept them for about one and a half deadlines. Good copies of both slots were on other hosts throughout, and every read was right.

## Cause
No successor can make the miscoded file's slot, so the old shelf is never handed over. If the recovery scan hears it first, it takes the vacant seat. The higher
assignment displaces a holder only by proving every listed file (`prove` in `recovery/actions.go`), and the write-off that excused that slot was lost with the catalog.
The test below confirms this: without the miscoded file, the successor gets its seat.

## Fix
Who is heard first no longer matters. If the holder took a vacant seat in this scan, a higher assignment displaces it by proving what it has. The rest become holes, and the old
shelf is a source for them. That gives no host more than it would have had by being heard first.

## Cost
One more challenge of such a shelf. If the successor comes only after the scan, the old holder still keeps the seat until it is caught again.

## Tests
`TestALostCatalogGivesNoSeatBackToAHostThatLostIt`, in `internal/keeper/tests/recovery`.

## Attacked
A second model read the fix, and undid it to see its test fail. Nothing else was tried.
