# B776: keepers that are two relays apart all keep their work, and repair can stop

Status: fixed.

## How it showed
Found by a model that tested the fixes of [B771](b771-no-relay-to-a-host-whose-keeper-is-out-of-reach.md) and [B772](b772-keepers-split-one-way-into-halves.md), on real processes. Two sites had two keepers each, and only one of the four links between them carried calls.
etcd and all hosts were in reach of every keeper. The only free host belonged to a keeper without that link, and a holder died.
4 and 3 of 18 files were still short of a slot after two deadlines, in two runs of two (P4, P50). They were repaired 3 s after the links were mended. Without the cuts the repair took 11 s.

## Cause
A call goes through one relay at most, and a keeper's gossip has only its own hosts. So the two keepers at the ends know nothing of each other's hosts.
Each hears two keepers of the other three, and so takes itself to be in the larger part (`keepsWork`, in `fitness/split.go`). Neither fix caused this, and both should stay.

## Fix
[Keepers gossip through etcd when their calls fail](../gossip-through-etcd.md). Every keeper that has a session now hears of all hosts and their proofs, whatever the split, and `status` names the links that are broken.

## Tests
`TestAShelfIsRebuiltHoweverTheKeepersAreSplit` in `internal/keeper/tests/keepers`.
