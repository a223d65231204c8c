# B5011: repair stopped when its room was old trash, and a keeper was down or had restarted

Status: fixed.

## How it showed
A model that tested the limits found it on real processes (P4, P272). Twenty hosts had an outage each, a day passed, and more was stored. `status` showed over a quarter of the space free.
- Three hosts went, and the keeper restarted. 168 to 184 slots were still lost after six deadlines.
- In a network of two keepers the plain one died, and then one host. 35 slots were still lost after five deadlines.

`status` blamed recent outages.

## Cause
Stores took the empty space first, and trash that was past its day counted as free. So all the room for repairs was trash, which a host removes only on the word of the keepers.
A keeper that waits for hosts called all trash needed, and it waited for the very hosts that were gone. And a host that knows of two keepers needs the answers of both.

## Fix
- The room for repairs is [empty space](../an-empty-reserve.md), and is 0.7 of what is held. Stores remove old trash to leave it so, or are refused.
- Keepers that wait for hosts after a restart release the trash of a group that is indexed, and whole on hosts that have all shown their shelves. They do not if the catalog has gone back.
- The only member's word is still not enough while the other keeper is down, since that is the defence against its stolen key.
- Hosts report the old trash that has not been released. It is not counted as free, and `status` says why it stays: too few keepers answer, they wait for hosts, or its groups need it.

P271 said "Room for a tenth of what is stored is kept for repairs". It now says "Empty space for at least seven tenths of what is stored is kept for repairs, and is never trash".

## Cost
Where disks are the limit a network holds 35% less. The design entry has the rest.

## Tests
In `internal/keeper/tests/trash`: `TestAnOldAndFullSwarmHealsThoughNoTrashCanGo` has both faults. `TestAHostThatIsFullOfOldTrashEmptiesItsReserve`, `TestStatusSaysWhyOldTrashKeepsItsRoom` and
`TestKeepersThatWaitForHostsReleaseOnlyTheTrashOfGroupsThatAreWhole` have the rest. All four failed without the fix. `TestUploadsLeaveTheRoomForRepairsEmpty` in `shelf` has the host's rule.

The two runs on real processes could no longer be set up, since the swarm refuses some of their 300 files. Filled until it refused, it healed both faults within a deadline.

Tests that count how much a full swarm takes have lower counts, or larger hosts in proportion.
