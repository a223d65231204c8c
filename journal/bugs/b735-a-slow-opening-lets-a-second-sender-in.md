# B735: a file that a crowd stores was kept twice if its group was slow to open

Status: fixed.

## How it showed
Found by the simulator: seed 490 at e98397a broke `one-copy` (P26). Twelve clients had been waiting to store one file, and most hosts had just come back. Two of them were given a place each in the same group, and both copies were acknowledged.
On fake time it takes one host that does not answer the order to open a shelf, while the others take two seconds. It has not been run on real processes.

## Cause
Others wait for a file's first sender for as long as sending should take, which is about five seconds (`ahead` in `intake/senders.go`). That turn ran from the claim, so the keeper's own wait for a group used it up.

## Fix
The time for which a ticket waits for its group is not counted. The keeper bounds that wait, so an operator that takes ticket after ticket holds up others for one turn and one such wait at most.

## Tests
`TestACrowdsFileIsKeptOnceThoughItsGroupOpensSlowly` in `internal/keeper/tests/store` was an expected failure, and now passes. `TestACrowdsFileIsKeptOnceIfItsGroupOpensSoon` is the control.
