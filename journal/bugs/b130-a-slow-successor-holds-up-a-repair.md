# B130: a lost seat stayed empty while the only free hosts had strays for a slow holder

Status: fixed.

## How it showed
Found by the simulator: a swarm of 16 hosts had churn, slow hosts and a restored catalog. Every host that could have taken a lost seat kept a stray shelf of the
same group, and the seats of those strays were on slow hosts. The seat stayed empty for over 20 minutes, until one of those hosts was quick again.

## Cause
A host kept one shelf of a group, so it had to hand its stray over first. That needs a prompt proof from the stray's successor, so a slow or lying successor held the repair up.
A longer wait is no cure: it does nothing against a liar, and the stray is `busy` to its readers meanwhile.

## Fix
The handover gets half a move. Whether or not it succeeds, the order then lets the host keep both shelves (`repair/rebuild.go`). The stray is handed over later, as any other is.

The limit of one shelf kept a stolen keeper's key from having every index handed over to one host. That still holds: the host notes the second shelf on disk, and is no successor for
it until the first has gone (`host/rebuild.go`). A host still has only one seat in a group. `purge` has lost its exception for a stray that a repair waits for.

## Cost
A rebuild order and a host's saved state each have a new field. Such a host needs room for both shelves. If two such hosts each keep a stray of the other's seat, neither can be handed
over until one of those seats moves ([B344](b344-two-hosts-wait-for-each-other.md)). A host that loses its saved state forgets which shelf came second.

## Tests
`TestASlowSuccessorHoldsUpNoRepair` in `internal/keeper/tests/repair`, `TestAShelfThatIsRebuiltBesideAnotherIsNoSuccessorUntilThatHasGone` in `internal/host`, and
`TestAStrayShelfThatNoSuccessorCanTakeHoldsUpNoRepairAndCanBePurged` in `e2e`.

## Attacked
A model that tested repair, and wrote none of the code, ran 8 hosts as processes at 2 of 6, and three times killed two hosts just as two others came back with strays. A host kept both shelves ten times.
Every round healed within the deadline, no slot beyond n was left on any disk, and `verify` passed. Reading found no order of a stolen key's calls that makes one host the successor for two indexes.
The tests fail without `Beside` in the order, and without the successor's check. Two hosts that each wait for the other did not come about.
