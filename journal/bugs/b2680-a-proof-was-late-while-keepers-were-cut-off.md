# B2680: a slot can go unchecked for over 20 minutes while keepers are cut off

Status: open. Effect: repair.

## How it showed
In [the last check of ba470c3f](../the-last-check.md), on real processes, once in 15,451 looks at `stat`: 51 s lay between two proofs, in a period of 40 s (P13). The record was not kept.

## Cause
That run's is not known. A shelf is challenged once a period with no margin, and another keeper takes over a host only when its keeper's session has lapsed or it has given up its work. That would explain a few seconds, and not eleven.
The checker went by `last_proof`, so a report that was out of date would look the same.

## What was tried
On fake time, a host's keeper was stopped five seconds before a challenge was due, with and without its link to the host. The other keeper challenged the shelf in time. But a keeper that stops there gives up its session, which one that is cut off cannot.
With the keeper cut off from everything, the host itself saw 21 minutes 20 seconds between two challenges.

## Tests
`TestAProofIsOnTimeThoughItsKeeperIsCutOffJustBeforeIt` in `internal/keeper/tests/proofs` is expected to fail.

## Known issue
Damage that happens then is found that much later. `status` warns of the oldest proof.
