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
The hosts that have answered the new keepers must also have a third of the tally's seats without the guests (`view/witnesses.go`). The old keepers cannot then have over two thirds,
whatever the guests do, under any code. An open network has no guests, and is as it was.

## Cost
After a restore or a change of members, stores also wait while the invited hosts that have answered hold under a third of the seats. That ends when more answer, or nearly all hosts have, or the admin runs `end-wait`.

## What is left
If every guest lies, nothing is to spare for an invited host that lies too. In a swarm that has no file yet, hosts count once each, guests among them.

## Tests
`TestGuestsThatAnswerBothSidesOfAPartitionHaveNoFileDenied` in `internal/keeper`.
