# B412: short outages filled every host with trash, and left no room for repairs

Status: fixed.

## How it showed
A model that tested repair saw 117 shelves go to the trash when hosts were frozen again and again. A model that tested fixes repeated that on real processes with a `--space`: 12 hosts, three fifths full, at 2 of 4.
Three at a time were frozen for 0.4 of a grace, ten times. Every host was then full. One was killed, and in two runs of two, slots were still lost after two deadlines: 1 and 10 (P4). With no freezes it healed in 7 s.

## Cause
In a storm, and in an endangered group, a silent host's shelves are rebuilt within its grace. If it comes back, the new shelves go to the trash, which gives up no room for a day.
Those rebuilds could take a host's last byte, like any others.

## Fix
A shelf that is only at risk leaves three quarters of the room that a host keeps for repairs, and the room for the largest shelf (`forLosses` in `view/room.go`). The second run's case then healed in 7 s.

## Cost
In a full swarm, a shelf that finds no other room waits until the grace is over, even in an endangered group. The rule goes by the last ping, so shelves that take less than a beat to rebuild can overshoot it: in that run, four hosts of the twelve still filled.

The outages still cost their traffic and their trash. Stores wait while that trash takes their room, and `status` warns of a surge of drops, which it says may be due to hosts that have just come back.

## Tests
`TestShortOutagesLeaveRoomForRepairs` in `internal/keeper/tests/repair`.

## Attacked
By a model that tested fixes, and wrote none of this one, on real processes. With shelves of 1 MiB and twelve freezes it healed in 5 s. With shelves of 256 KiB the overshoot broke P4:
[B491](b491-small-early-rebuilds-took-the-room-for-losses.md), which is fixed. Freezes of over a grace still fill every host: [B490](b490-outages-of-over-a-grace-fill-the-hosts-with-trash.md).
A lead, from reading: during a scan a lost shelf counts as only at risk (`duringScan`), so in a full swarm its rebuild may wait for the scan to end.
