# B204: stores filled every host, and left no room for repairs

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, and wrote none of the code. On real processes, 24 hosts with a `--space` were given files until `put` took no more.
`status` said that stores were taken, and had no warning. One host was then killed, and its slots were still lost after two deadlines (P54, P4). With the swarm four fifths full they healed in 15 s.

## Cause
Admission weighed the hosts' links and the speed of their disks, and never their room. A store could take a host's last byte.

## Fix
Stores leave room for repairs (`view/room.go`). The loss that is allowed for is a twentieth of the bytes, or the fullest host's if that is more, and twice that is kept.
- The swarm refuses stores unless it has that much free, in whole shelves, besides the room for shelves that have to move already. `status` then warns.
- Each host takes no store in its own part of that room. Otherwise all of it could be on a few large hosts, which have seats in the very groups that need it.

A swarm of n hosts or fewer keeps nothing, as a shelf has nowhere to go there.

## Cost
A swarm of twenty like hosts or more holds about 9% less in the same space (380 files for 415 in that run), and each host keeps room for one shelf at least. A smaller swarm gives up more: 29% with five hosts.
Stores also wait while the trash or lost shelves take up that room. The rule goes by the hosts' own word.

## Tests
`TestASwarmThatIsFullCanStillReplaceAHost` in `internal/keeper/tests/repair`, and `TestStoresLeaveRoomForRepairs` in `internal/keeper/view`.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, 14 hosts of 40 MiB were filled until `put` was refused, and one was killed. After files of one size, sent one by one or by 35 clients at once, it healed in 6 s.
With two large files among them it never did: [B310](b310-no-room-for-a-large-shelf.md). Many clients at once filled a few hosts to their limits, since a host's room is known only as of its last ping.
