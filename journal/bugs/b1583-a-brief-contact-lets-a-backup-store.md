# B1583: after a few seconds of contact with the hosts, restored keepers took files that the old ones denied

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes, with no `end-wait` (P16).

## Cause
A host counted for the new keepers once it had answered one ping. The first ping carries no mark, so the host had nothing to show the old keepers.

## Fix
Keepers that fear a rival have half of the [witnesses](../witnesses-of-each-write.md) save their mark, and store only four beats after that.
The fear ends with the wait for hosts. From then on only the mark that each store saves guards against a rival, whose answers may be four beats old.

## Tests
`TestABackupStoresNothingUntilItsWitnessesHaveHadItsMarkForAWhile` in `internal/keeper/tests/witnesses`.
