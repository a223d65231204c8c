# B735: a file that a crowd stores is kept twice if its group is slow to open

Status: open. Effect: requests.

## How it showed
Found by the simulator: seed 490 at e98397a broke `one-copy` (P26). Twelve clients had been waiting to store one file, and most hosts had just come back. Two of them were given a place each in the same group, and both copies were acknowledged.
On fake time it takes one host that does not answer the order to open a shelf, while the others take two seconds. It has not been run on real processes.

## Cause
Others wait for a file's first sender for as long as sending should take, which is about five seconds (`ahead` in `intake/senders.go`). That turn runs from the claim, so the keeper's own wait for a group uses it up.

## What was tried
Nothing was built, for lack of time. The turn could begin when the ticket is issued, as the wait for a group has its own bound.

## Tests
`TestACrowdsFileIsKeptOnceThoughItsGroupOpensSlowly` in `internal/keeper` is an expected failure, and so is simulator seed 490. `TestACrowdsFileIsKeptOnceIfItsGroupOpensSoon` is the control.

## Known issue
If several clients store one file at once, and the keeper takes over five seconds to open a group for it, the file can be kept more than once. Each copy is whole and is repaired. That costs only space, and needs no action.
