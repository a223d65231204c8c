# B775: a keeper that is split off from the others calls whole files unavailable

Status: fixed.

## How it showed
Found by a model that tested the fix of [B772](b772-keepers-split-one-way-into-halves.md), on real processes with four keepers, 2 of 6 and a deadline of 48 s. One pair's ports were closed to everyone else, so the other pair rested.
From about a deadline after the cut, every `stat` said `unavailable`, with all six slots `suspect`, in four runs of four (P25). All slots were there: `get` returned the files, and `verify` proved six of six.
Without the cut `stat` said `whole`.

## Cause
A slot is `suspect` when its proof is overdue, whoever's fault that is (`slotsOf`, in `lookup/stat.go`). A keeper that can call no working keeper hears of no proofs, and still answers.
The client asks a second keeper ([B645](b645-stat-said-unavailable-for-a-keepers-link.md)), but the two that it reaches agree.

B772's fix did not cause it, and should stay. Without it both pairs work, and only the slots on the closed pair's hosts are `suspect`: `stat` said `unavailable` in one run and `repairing` in another. With it, that pair has all the hosts.

## Fix
[Keepers gossip through etcd when their calls fail](../gossip-through-etcd.md). Every keeper that has a session now hears of all hosts and their proofs, whatever the split, and `status` names the links that are broken.

## Tests
`TestAKeeperThatIsSplitOffCallsNoWholeFileUnavailable` in `internal/keeper/tests/keepers`.
