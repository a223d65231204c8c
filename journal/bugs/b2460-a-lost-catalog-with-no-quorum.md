# B2460: keepers with an old or lost catalog and no quorum cannot say where a file is

Status: partly fixed. Effect: requests.

## How it showed
Found by the simulator: seed 171967 broke `no-quorum` (P3). The lone keeper went back to a backup while most hosts were away, and its disk began to fail as they returned.
A client that asks only keepers then waited 15 minutes for a file with 22 sound slots. The usual client goes on to ask the hosts, and did not fail.

## Cause
The keeper could not write the hosts' seats back. It asks hosts for a reader in that state ([B1660](b1660-a-lost-catalog-that-is-full.md)), but did so only if writes failed for want of room.

## Fix
It also asks them if it knows that its catalog has gone back, and writes fail for any other reason (`keeper/lookup/askhosts.go`). The seed passes.

## Cost
In that state a look-up of an unknown file, or by a reader that has failed once, makes a call to each host whose shelves are not on record. It waits up to 3¾ seconds for them.

## What is left
A keeper that loses its quorum before any host has shown it that it is behind asks nobody. We did not have every keeper without a quorum ask: after a plain restart each miss would then be a call to every host.

Nor does it ask hosts that return only after it has lost its session. A model that tested the fix saw that in six runs of six on real processes: `get` exited 4 with all four holders running, if its config listed no hosts (P29). 0.1.0 fails too.
`Join` in `keeper/members` then notes nothing of a host that is not enrolled. No fix was tried.

## Tests
`TestALostCatalogWithNoQuorumStillSaysWhereAFileIs` in `internal/keeper/tests/recovery`. Expected failures: `TestACatalogThatIsNotKnownToBeLostSaysWhereAFileIsWithNoQuorum` and `TestALostCatalogFindsAFileOnHostsThatReturnAfterItsSessionHasEnded`.
