# B825: a guest stays in an invited seat while an invited host has a guest's seat of the same group

Status: fixed.

## How it showed
Found by reading the planner, when stand-ins were added.

## Cause
Seats are for invited hosts by index, and a stand-in is replaced only by a host that has no seat in the group. In a swarm whose invited hosts all have one, some may sit in the last (n−k)/2.
The group then has enough invited hosts, but not in the right seats. The same holds if the only free invited hosts are of an invitation that has its n−k seats, and some of those are guests' seats.

## Fix
If no other host can replace a guest that stands in, an invited host in a guest's seat gives that seat to a guest (`seatToFree` in `planner/standin.go`). It is then free, and takes over as any other would.

## Cost
Two rebuilds, and one more guest in the group between them. So it is not done if guests have n−k seats already, nor if no guest is free. The stand-in then stays until an invited host is added.

## Tests
`TestAnInvitedHostInAGuestsSeatTakesOverFromAStandIn` in `internal/keeper`.
