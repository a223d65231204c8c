# B1013: after a lost catalog every keeper fetched every packing list from a host

Status: fixed.

## How it showed
By a profile of four keepers with 125,000 groups. At the target it would be 32 million calls, most with a handshake, beside the claims.

## Cause
A keeper has the lists only of the groups whose records it made. It asked hosts for the others, one to a call.

## Fix
When many are missing it first asks the other keepers, 128 to a call, and adds them to the index under one lock.

## Tests
`TestManyListsComeFromAnotherKeeperInAFewCalls` in `internal/keeper/groups`.
