# B3690: a sum that was held back until a new epoch still made its slots held

Status: fixed. Effect: wrong answer.

## How it showed
[On real processes](../trying-to-forge-a-sum.md). Hosts that had the secret sat on their challenges while the admin began a new epoch, and then sent sums of zeros. Twenty such sums gave 177 slots a new last proof, against P384.

## Cause
The keeper chose the secret when it sent the challenge, and did not look at the set again. So a thief's hosts gained up to a grace.

## Fix
A challenge that allowed a sum is void if its epoch has ended by the time that it passes. The shelf is asked again with a whole grace, so a slow host is not blamed.
In the same trial 22 sums then dated no slot. The running total `proofs_summed` still counts such a sum.

## Tests
`TestASumThatIsHeldBackIntoANewEpochCountsForNothing` in `internal/keeper/tests/proofs`.
