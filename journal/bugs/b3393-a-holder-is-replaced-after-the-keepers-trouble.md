# B3393: a holder that has filled its holes can lose its seat once the catalog can be written again

Status: fixed.

## How it showed
Simulator seed 392 broke `not-robbed`. Six holders were mending a lost file's slots in place when the catalog met etcd's quota, so none of their moves could be recorded for 18 minutes.
Four minutes after that had ended, one of those seats went to another host. Its holder had had the slot for 23 minutes.

## Cause
Each failed write lengthened the pause before the next try, to five minutes, although the trouble was the keeper's own.
The seat's clock ran meanwhile (it had begun again when the file's k-th slot was recorded), so another host was due at the next try, and won by a moment. [B3300](b3300-a-holder-with-holes-is-passed-over-after-a-scan.md) is akin.

## Fix
If the keeper's own trouble ends a move by a holder that has just proved its whole shelf, the seat takes no step until the next try, when the holder is asked first (`retryWriteAt` in `keeper/repair/planner`).
A liar gains nothing by that, since it needs the proof and cannot cause the trouble. The pause still grows to five minutes: each try costs a proof and a write, and a catalog in trouble should get few of those.
Our first fix set the clock once, at the failure. Its unit test passed and the seed did not, since the clock began again during the pause.

## Tests
`TestAHolderThatHasProvedItsShelfKeepsItsSeatWhileTheKeeperCannotWrite` in that package. Seed 392 is among CI's.
