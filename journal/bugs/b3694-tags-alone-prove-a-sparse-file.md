# B3694: a host's tags alone often prove a file that is nearly all zeros

Status: open. Effect: repair.

## How it showed
[On real processes](../trying-to-forge-a-sum.md). Some files of 101 KiB each had one byte that was not zero. Hosts that summed zeros for one, with their true tags, passed 13 of 46 challenges.
In the test, the host of one chosen index passes 88 of 100. P382 says that a dropped slot is found in one period.

## Cause
Those sums are true: the challenged symbols are zeros. Only a file with a whole stripe of zeros is kept on Merkle proofs.
A liar can answer such cells with Merkle proofs too, but only if it keeps the slot's head and outboard. An honest host checks what it sums, and admits the loss.

To leave out every file with a stored symbol of zeros would end this, and would not end it for one repeated byte. Its cost on real archives was not measured.

## Tests
Expected failure: `TestADroppedSlotOfAFileThatIsNearlyAllZerosIsFound` in `internal/format/sums`.

## Known issue
Under sums, a lying host can hide for some periods that it has dropped a slot of a file that is nearly all zeros.
