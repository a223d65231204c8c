# B1164: one host that refused shelves stopped stores in a small closed network

Status: fixed.

## How it showed
Found by the simulator: seed 24314 broke `progress` (P28). A third of the stores timed out, though the honest hosts could have filled a group.

## Cause
An invited host that refuses to make its shelf must be replaced by another invited one. If the draw has put all the others in seats, guests' seats included, the group cannot be opened.
A draw is the same each time, so every try failed in that way.

## Fix
Hosts that refused, and could not be replaced, go last in that keeper's draws for a deadline (`drawLast` in `keeper/intake/open.go`).
At first that was left out if over a third of the group refused, in case the fault was the keeper's. A model that checked a record of requests then stopped stores on real processes with eight read-only disks.
Now every refuser counts, so each failed try shrinks the next draw. If the fault is the keeper's, the hosts only go last, and are still used when there are no others.
On Linux a host whose disk is read-only also offers no room, so `status` no longer counts on it.

## Cost
An operator that can make hosts refuse can have them drawn last, but only where there was no other host for the seat.

## Tests
`TestAGroupIsOpenedThoughNoSpareHostMayTakeARefusersSeat` and `TestAGroupIsOpenedThoughMostInvitedHostsRefuse` in `internal/keeper/tests/store`.

The case with eight read-only disks, which showed the bug in about one run of four, has since been run ten times on real processes. All 40 stores were acknowledged.
