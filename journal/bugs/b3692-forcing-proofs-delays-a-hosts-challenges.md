# B3692: with compact proofs (sums), hosts that insist on full ones are checked late

Status: open. Effect: repair.

## How it showed
[On real processes](../trying-to-forge-a-sum.md). Two of four hosts sent no sums, to a keeper whose link had room for a third of all Merkle proofs. Their shelves went up to 11 s without a challenge, where the period was 5 s.
`status` warned of both hosts.

## Cause
Such hosts go last, and get what the others' sums leave of the link. That protects the others. But P13 and P382 have no scope for it, since P385 covers only a theft and a new epoch.
To take their seats would let a sum blame (P383). With keepers enough for those hosts' Merkle proofs, nothing is late.

## Tests
Expected failure: `TestAHostThatForcesMerkleProofsIsStillChallengedInEachPeriod` in `internal/keeper/tests/proofs`.

## Known issue
Under sums, if many hosts answer with Merkle proofs and the keepers' links have no room for those, losses on those hosts are found late. `status` warns: add keepers.
