# B5: simulator seeds did not replay, and fresh ones failed
Status: fixed.

## How it showed
At f0f747d, 3 seeds of 50 gave another checksum when run again, a few runs crashed in the patched scheduler, and 9 of 330 fresh seeds broke a promise. So CI could run none.

## Cause
When a coroutine ended, Go switched to its caller without the scheduler, which then lost track of whose turn it was. A `select` also started its timers in the order of
its channels' addresses. [A simulator that replays](../a-simulator-that-replays.md) has both. The broken promises were bugs of the product and of the judge.

## Fix
Both causes were mended in 045acc2, and the runtime now stops any run in which a goroutine runs out of turn. The three seeds that had differed, 500022, 500027 and 500030, replay there.
CI runs seeds 1 to 500, a range that was chosen beforehand, and replays twenty. A seed of that range that shows an open bug goes into `.ci/known-seeds`, and must then break just the promises that are listed.

Fresh seeds will still find the [open bugs](../../README.md#known-issues) now and then. These of CI's range failed on the way, and each was traced:

| seed, at 5e9cbf0 | broke | cause |
|---|---|---|
| 94 | `repaired`, once the judge was stricter | the product: B116 |
| 396 | `counted` | the judge: after a lost catalog it wanted a dead copy counted, though an earlier try of that file was sound |
| 452 | `repaired` | the judge: it joined two losses of one seat, with a lost catalog and half an hour of good service between them |

## Cost
CI takes about five minutes longer on 32 cores. Any change to what the nodes do redraws the seeds.

## Tests
`make sim SIMFLAGS="--replays N"`, and `TestAnExpectedFailureMustFailInJustThatWay` in `internal/drill/simrun`. The stories for 396 and 452 are in `TestVerdicts`.
