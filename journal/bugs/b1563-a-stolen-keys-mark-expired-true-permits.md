# B1563: after a stolen key was removed, hosts took true permits for expired

Status: fixed.

## How it showed
Found by the simulator: seed 51539 at 2e387c5, first listed under [B1315](b1315-rare-mixes-of-faults.md). Three honest hosts withheld shares, and each lost a seat and got an offence.

## Cause
A permit expires if it is below the highest mark of a deadline ago. That stayed the thief's for up to two deadlines after its removal. A permit then lasted only until the host saw any later mark.

## Fix
A mark whose signer has been removed expires nothing (`hasExpired` in `host/permits.go`).

## Tests
`TestARemovedKeysMarkExpiresNoPermit` in `host`.
