# B3042: after a lost catalog, a holder could be given holes that it did not have, and lose its seat for them

Status: fixed.

## How it showed
Seed 374 of the simulator broke `not-robbed` (P33) at 7938e426, and in one of seven orders of goroutines at 9b9027f2, which has no standbys. No slot was lost.
We first blamed two short outages of half the hosts, which came just before the move. The cause was twenty minutes older.

## Cause
A keeper listed a group's file from the seven shelves that had seats. While it waited for their proofs, the eighth holder got its seat back. The write gave that seat a hole, as it does for any holder that was not heard.
`askUnheard` challenges such holders, but it went by the record from before the proofs, in which the seat was vacant. The holder's own inventory found nothing unlisted, so the hole stayed.
Holes wait for the end of the scan, which hosts that were away made long. The seat then moved at once: see [B3300](b3300-a-holder-with-holes-is-passed-over-after-a-scan.md).

## Fix
`askUnheard` goes by the record that the write changed. That costs one copy of the record, and one challenge for each such holder.

## Tests
`TestAHolderThatGetsItsSeatBackWhileTheListGrowsKeepsNoFalseHoles` in `internal/keeper/recovery`.
