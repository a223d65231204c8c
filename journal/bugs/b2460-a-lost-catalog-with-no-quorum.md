# B2460: keepers with an old or lost catalog and no quorum cannot say where a file is

Status: fixed.

## How it showed
Found by the simulator: seed 171967 broke `no-quorum` (P3). The lone keeper went back to a backup while most hosts were away, and its disk began to fail as they returned.
A client that asks only keepers then waited 15 minutes for a file with 22 sound slots. The usual client goes on to ask the hosts, and did not fail.

## Cause
The keeper could not write the hosts' seats back. It asks hosts for a reader in that state ([B1660](b1660-a-lost-catalog-that-is-full.md)), but did so only if writes failed for want of room.

## Fix
It asks them whenever its catalog takes no writes (`keeper/lookup/askhosts.go`). The seed passes.

At first it asked only if it knew that it was behind, and only hosts that had joined while it had a session. A model that tested that saw `get` exit 4 with all four holders running, in six runs of six on real processes (P29).
A keeper with no session now calls back the unknown hosts that try to join, takes their newest set, and asks them too (`followForReaders` in `keeper/members`).

## Cost
In that state a look-up of an unknown file, or by a reader that has failed once, makes a call to each host whose shelves are not on record, and waits up to 3¾ seconds for them.
After a restart with no quorum that is every host in reach. Only one look-up at a time does this.

## Tests
`TestALostCatalogWithNoQuorumStillSaysWhereAFileIs`, `TestACatalogThatIsNotKnownToBeLostSaysWhereAFileIsWithNoQuorum` and `TestALostCatalogFindsAFileOnHostsThatReturnAfterItsSessionHasEnded` in `internal/keeper/tests/recovery`.
