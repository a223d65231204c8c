# B2611: under a low `--rate`, the proofs of `put --name` exceed it for a second at a time

Status: fixed.

## How it showed
A model that tested the fix of [B2260](b2260-put-name-downloads-unchanged-small-files.md) counted what `put --name` of 1,200 unchanged files received (P117). 0.1.0 does not limit that at all.

| `--rate` | Peak, mean over 40 s (kbit/s) | With the fix |
|---|---|---|
| 300kbit | 4,950, 479 | 1,062, 310 |
| 1mbit | 9,964, 1,459 | 1,698, 1,015 |

## Cause
A proof waited for the bytes that had arrived, but reserved none, so up to 32 began together.

## Fix
Proofs take their turn at the limiter, as reads do.

The proofs of one pack still came together, about 85 kB under the default code, and look-ups reserved nothing.
Now a look-up takes a turn too, and a pack's challenges are spread over its turn (`Throttle.Spread`). A host's time to answer begins only once it is asked, so none is given up for that.

## Test
`TestProofsThatBeginTogetherKeepToTheRate` in `internal/keeper/tests/names`.
