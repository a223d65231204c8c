# B321: for a moment after a move, `stat` gave the new host a last proof from before it had the slot

Status: fixed.

## How it showed
Found by the model that checked the promises, once, in `check/run --scenario denial --seed 62020` at 6f3d31e. A `stat` that ran just as a shelf moved named the new host, with a last proof that was 56 s old, at a period of 40 s (P13).
That was the time of the store. The slot had been proved in its turn on the old host, and a moment earlier on the new one, so only the date was wrong.

## Cause
We infer this from the times and the code. The keeper noted a new shelf's proof only when the write of its seat had returned, and `stat` can read the seat before that. It then knew of no proof but the store's.

## Fix
A new host's proof is noted before the write (`swap` in `repair/swap.go`). It is used only if that host has the seat.

## Cost
None.

## Tests
`TestANewHostsProofIsKnownBeforeItsSeatIsWritten` in `keeper/repair` fails without the fix. The moment is so short that a run of the check which passes shows little: the same seed is in [its results](../runs-of-the-check.md#the-last-series).

## Attacked
A model that tested fixes, and wrote none of it, killed three hosts in turn on real processes, and ran `stat` without pause while their shelves moved. None of 193 answers about a new seat had a proof from before the kill. As the moment is short, that shows little.
