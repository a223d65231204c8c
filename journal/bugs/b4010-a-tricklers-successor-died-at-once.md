# B4010: a repair was late when a very slow host's replacement died at once

Status: no bug.

## How it showed
`drill promises --hosts 32 --k 4 --n 12 --seed 9400104` broke `repaired` and `liars-caught` at 5007672d. The 66 slots of two shelves were lost for up to 30.7 s on the repair clock, against a deadline of 30 s.
The drill had three cores, and its timers were up to 0.6 s late.

## Cause
A model traced it from the keeper's log.

| second | what happened |
|---|---|
| 28 | A host began to trickle its answers |
| 35 to 38 | 21 hosts were away |
| 39 | The keeper counted the trickler's first stall |
| 46 to 56 | 21 hosts were away again |
| 61 | The keeper counted its second stall, and dismissed it |
| 66 | Both shelves moved to one host, whose region died in that second |
| 73 | That host was gone, and both shelves moved again |

So finding the trickler took most of the deadline, and left too little for a second loss. Why the second stall came 22 s after the first was not traced. The judge takes both losses for one, as in [B2461](b2461-the-judge-takes-two-losses-for-one.md).

## What was tried
The simulator ran `--faults liar-trickle,region,host-mid-rebuild` on seeds 1 to 5 and 9400104, and all six passed. The first run needed two mass outages and a death in one second, and a seed does not fix the timing of real processes.

## Why it is no bug
The 30.7 s are of two losses. The first ended at second 66, when a new host had proved both shelves, and the second took 7 s. So the first took under 24 s on the repair clock, and each was within the deadline.
That the judge adds them up is B2461. How long it takes to find a host that starves its readers is [B5012](b5012-a-starvers-seats-are-late-among-homes.md).
