# B353: on a slow link, `verify` reported sound files as short of slots, or unavailable

Status: fixed.

## How it showed
In a healthy swarm, a router limited what the client received. The files had 256 KiB each. Found by a model that tested the clients, and wrote none of the code. It breaks P24 and P8.

| link | files | before | after |
|---|---|---|---|
| 1 Mbit/s | 40 | all failed, "its host did not answer" | all proved, in 182 s |
| 500 kbit/s | 20 | all failed | all proved, in 302 s |
| 250 kbit/s | 20 | 15 unavailable, 5 failed | all proved, in 511 s |

## Cause
Up to 32 hosts send 128 KiB each at once, and each has a fixed time. An answer that the others crowded out ended all of that host's challenges in the batch.
And the 16 reads at once were not repeated when they crowded each other out, as those of `get` are (B76).

## Fix
Hosts that have not answered are asked again, for 16 KiB at a time, until a round in which none of them answers. A slot keeps its seed, so silence gains no second draw.
That takes the place of B217's second try. Reads are repeated by B76's rule.

## Cost
A silent host costs at least two timeouts in each batch of files, where it cost one. A link under about 140 kbit/s can still be too slow.

## Tests
`TestVerifyProvesEverySlotOverASlowLink`, `TestARepeatedChallengeAsksForTheSameCells` and `TestVerifyRepeatsAReadThatItsOtherReadsCrowdOut`, in `client`.

## Attacked
A second model that tested the clients, and wrote none of the fix, verified 20 files of 256 KiB at 1 Mbit/s. All were proved, in 92 s. With two hosts paused, `verify` exited 1 after 124 s, and named those two hosts' 40 slots and no others.
Its tests pass as another user than root. No hostile host was tried.
