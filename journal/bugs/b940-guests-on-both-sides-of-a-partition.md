# B940: guests that answered both sides of a partition had an acknowledged file denied

Status: fixed.

## How it showed
Found by reading, for [B869](b869-guests-can-withhold-not-found.md), and then run on fake time. A closed network stored 2 of 6 on four invited hosts and two guests.
The keeper was cut off with three of the invited hosts, and its backup was started beside the fourth, with `--restored`. Each guest ran on both sides.
The backup acknowledged a file, with no `end-wait`, and the first keeper said `not_found` of it.

## Cause
Keepers deny a file only while hosts with over two thirds of the seats answer, and their rivals store only once hosts with half have ([B21](b21-second-catalog.md)).
That allows for liars with a sixth of the seats. But a closed network gives guests a third, and promises not to depend on them.

## Fix
Guests are no [witnesses](../witnesses-of-each-write.md), unless the network has no other host.

The first fix made stores wait until invited hosts with a third of the seats had answered. That let guests make stores wait longer than P28 allows.

## Tests
`TestGuestsThatAnswerBothSidesOfAPartitionHaveNoFileDenied` in `internal/keeper/tests/store`.
