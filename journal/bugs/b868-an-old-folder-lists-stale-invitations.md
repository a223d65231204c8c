# B868: an old copy of the network's folder called a closed network open

Status: fixed.

## How it showed
On real processes, `invitation list` was run on a copy of the folder from before the network was closed. It printed the keepers' present counts, and "The network is open".

## Cause
The counts came from the keepers, and the states from the folder. So it would also have called a revoked invitation private.

## Fix
The command refuses an old copy, as the commands that sign a set do.

## Tests
`TestAStolenKeeperThatCallsTheNetworkOpenGetsNothingAcknowledged` in `e2e`.
