# B3393: a holder that has filled its holes can lose its seat once the catalog can be written again

Status: open. Effect: repair.

## How it showed
Simulator seed 392 broke `not-robbed`. Six holders were mending a lost file's slots in place when the catalog met etcd's quota, so none of their moves could be recorded for 18 minutes.
Four minutes after that had ended, one of those seats went to another host. Its holder had had the slot for 23 minutes.

## Cause
From the log, and not from a test. Each failed write lengthened the pause before the next try, to five minutes, although the trouble was the keeper's own.
The seat's clock ran meanwhile, so another host was due at the next try, and won by a moment. [B3300](b3300-a-holder-with-holes-is-passed-over-after-a-scan.md) is akin.

## Tests
Seed 392 is a known failure of the simulator.

## Known issue
After a long time in which the keepers could not write, a host that has mended its shelf can lose that seat. No slot is lost.
