# B1164: one host that refused shelves stopped stores in a small closed network

Status: partly fixed. Effect: requests.

## How it showed
Found by the simulator: seed 24314 broke `progress` (P28). A third of the stores timed out, though the honest hosts could have filled a group.

## Cause
An invited host that refuses to make its shelf must be replaced by another invited one. If the draw has put all the others in seats, guests' seats included, the group cannot be opened.
A draw is the same each time, so every try failed in that way.

## Fix
Hosts that refused, and could not be replaced, go last in that keeper's draws for a deadline (`drawLast` in `keeper/intake/open.go`). That is left out if over a third of the group refused.

## Cost
An operator that can make hosts refuse can have them drawn last, but only where there was no other host for the seat.

## Tests
`TestAGroupIsOpenedThoughNoSpareHostMayTakeARefusersSeat` in `internal/keeper`.

## What is left
With more refusers than that, stores can still time out: see [B1315](b1315-rare-mixes-of-faults.md).
