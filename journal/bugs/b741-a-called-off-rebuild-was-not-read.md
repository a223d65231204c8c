# B741: readers were not told of a rebuilt shelf whose move had been called off

Status: fixed.

## How it showed
Found by the simulator: seed 101321 at 6c635dc broke `readable`. Under a code of 4 of 10, five holders were mostly down, and two had died. Three of the five seats had been rebuilt within the grace,
and each move was called off when the holder came back for a moment. In the next silence a fetch ended as `unavailable` with three slots, though five were sound. Nothing was lost.

## Cause
Readers are told of a shelf while it is being rebuilt, and once an inventory has recorded it as a spare. Between the end of a move that was called off and the host's next inventory, which may be a period away, it was neither.

## Fix
Such a shelf is recorded as a spare when its move ends, as the old holder's is after a swap (`noteSeatless` in `keeper/repair/move.go`).

## Cost
One write to the catalog for each move that is called off. If that write fails, or the keeper stops just then, the shelf waits for the inventory as before.

## Tests
`TestARebuildThatWasCalledOffIsRead` in `internal/keeper/tests/trash`. The seed passes at 6c635dc with the fix turned on just before the holders' last return, so that the run is the same until then.

## Attacked
By a model that wrote none of the fix, on real processes, at 2 of 4. Two holders were stopped until their shelves were being rebuilt, and came back within the grace. Then three holders were killed.
The file was read at once, where the build before the fix gave up after its four seconds. The runs with many restarts in [B740](b740-a-handover-through-a-chain-of-strays.md) showed no side effect.
