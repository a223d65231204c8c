# B410: stores that came at once took the room that is kept for repairs

Status: fixed.

## How it showed
Found by a model that tested fixes, from a lead in the attack on [B204](b204-stores-left-no-room-for-repairs.md). On real processes, 60 clients each put a file of 2 MiB at once, into 8 hosts of 20 MiB at 2 of 4.
The fullest host was then killed. In two runs of two, slots were still lost after two deadlines (P54, P4). When the files came one by one, it healed in 6 s.

## Cause
A keeper knows a host's room as of its last ping. All the stores that it placed before the next one counted on the same room.

## Fix
Each ping tells the host how much room to keep, and the host refuses an upload that would take it (`take` in `shelf/space.go`). Rebuilds may take it. The first case then healed in 5 s.

The keeper could have counted its open tickets instead. But it does not know those of other keepers, and an operator could then make hosts seem full with tickets that it never uses (P65).

## Cost
A ping has a new field. An earlier host ignores it, and a host that is told nothing keeps nothing. A store that a host refuses is tried again, as when a host is full.
The figure follows the shelves that the swarm has. So it is too small until the first files of an empty swarm are committed, and until a shelf that is larger than all others is sealed.

## Tests
`TestUploadsLeaveTheRoomThatIsKeptForRepairs` in `internal/host`. `TestStoresThatComeAtOnceLeaveRoomForRepairs` in `internal/keeper/tests/repair` failed in 6 runs of 10 without the fix, and in none of 20 with it.

## Attacked
By a model that tested fixes, and wrote none of this one. On real processes, the 60 clients put their files into an empty swarm, and in another run into one with three keepers. The fullest host was killed, and both healed in 6 s.
Not tried: a crowd of files that are each larger than any shelf so far, and hosts of an earlier version.
