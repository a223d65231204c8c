# B1435: hosts that left an empty network properly ended `not_found`

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, on real processes. Three of nine hosts were told that they could delete their folders. An unknown ID was then `unavailable` for good, while `status` said `sure`.

## Cause
In a swarm with no seats, every host that had not been given up was a witness, leaving or not.

## Fix
Only hosts in good standing are [witnesses](../witnesses-of-each-write.md). `host leave` waits until the host is none, and `status` is `sure` only while they answer.

## Tests
`TestHostsThatLeaveAnEmptySwarmDoNotEndNotFound` in `internal/keeper/tests/witnesses`.
