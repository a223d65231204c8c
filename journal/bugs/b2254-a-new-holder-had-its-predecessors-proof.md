# B2254: `stat` gave a slot's new holder its predecessor's proof

Status: fixed.

**Found by** a model that tested the core. After a move and a keeper's restart, `last_proof` was from before the new holder first ran (P25).

**Cause.** The keeper that took a store counted its proof for every seat, whoever held that now.

**Fix.** It also remembers which hosts gave that proof.

**Test.** `TestStatGivesANewHolderNoProofOfItsPredecessors`. Without the fix it failed five times of six: the move must fall to another keeper than the store.
