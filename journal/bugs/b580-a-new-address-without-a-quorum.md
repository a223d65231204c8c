# B580: without a quorum, a host that changed its address could not be read from

Status: fixed.

## How it showed
Found by a model that tested the operator's tools, on real processes. At 2 of 5, two keepers of three were killed, and four hosts restarted at new addresses. A deadline later `get` exited 4 for every file,
with every host running. That breaks P29. The same restarts did no harm at the same addresses, or with a quorum. Nothing was lost.

## Cause
A keeper with no session refused every join at once, and look-ups gave only the address in the catalog.

## Fix
Readers are sent to where a host last answered the keeper. A keeper with no session now calls back a known host that gives a new address, under the same limits and checks as in any join, and keeps
the address in memory (`followForReaders` in `members/join.go`). It holds until the record's address changes, or the host answers a later ping at the recorded one. The same goes for a catalog that is full.

The join still fails as `unavailable`. So the host tells every keeper, tells one that has restarted again, and is recorded when the quorum is back.

## Cost
A keeper without a quorum makes one call back for each change of address, and one for each try of a host that it cannot reach. No message has changed.

## Tests
`TestHostsThatChangeTheirAddressesWithoutAQuorumAreReadFrom` in `keeper/tests/repair`. The case above now reads every file, on real processes.

## Attacked
By a model that wrote none of the fix, on real processes. With one keeper of three left, and with two of five, all five hosts changed their addresses. The keepers were then restarted. The hosts swapped addresses,
went back to the recorded ones, took each other's, and moved eight times in a few seconds. In another run they moved while one keeper was cut off, while a second was paused too, and before all but the stale keeper were killed.
Every `get` and `verify` passed within seconds of each step, and stores went on once the quorum was back. Copies of a folder that run at once, and a full catalog, were not tried.
