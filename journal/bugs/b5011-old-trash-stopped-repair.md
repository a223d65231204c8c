# B5011: while one of two keepers is down for over a day of outages, old trash can take the room for repairs

Status: partly fixed. Effect: repair.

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

P271 said "Room for a tenth of what is stored is kept for repairs". The fix made that "Empty space for at least seven tenths of what is stored is kept for repairs, and is never trash", which claimed too much.
It now has the first sentence again, and then: "Stores leave that room empty, and seven tenths once the hosts beyond the n fullest together hold as much as one of those. **Scope:** with only n hosts none is kept, since no shelf has anywhere to go. What outages have turned into trash becomes empty again only on the keepers' word".

## What is left
A model that tested the fix put the faults in the other order, on real processes. In a full swarm of ten hosts and two keepers, the plain keeper died. Four hosts had an outage, and a day later four others.
Free room went from 39 MB to 20, and then to 1. One host died, and 19 slots were still lost after five deadlines. They healed 0.7 deadlines after the keeper's return.

Each outage turns some of the reserve into trash, and only the word of two keepers turns it back (`askNeeds` in `internal/host`). So the reserve covers a keeper's absence for about a day of homes' outages.

No fix was built. These were argued:

| | why not |
|---|---|
| Take the only member's word | A thief with that key, who also silences the other keeper, looks the same to a host. After a day he could have the last copies removed, where he now needs a week (P31, P71) |
| Take it only when a rebuild lacks room | The same key orders rebuilds |
| Have the host challenge the seat's holder first | The same key names the holder, which can be the thief's own host. It may be sound with more evidence, but is no small change |
| A larger reserve | It only adds days, and each costs about 0.35 of what is held |

## Why the rest may be a limit
Every outage of over a grace must be repaired (P4), and leaves a second copy, whichever keeps the seat. Disks are finite, so some copies must go while the keeper is down.
A host may not remove one whose seat lacks its slots (P239), and only a keeper can tell it who holds that seat now. With one keeper answering, it hears the same if the other has died as if a thief has the first one's key and has silenced it.
So it must either take one keeper's word for a deletion that cannot be undone, or wait. It waits, since a late repair can still be made, and `status` names the keeper that is down from the first minute.

The only way out is evidence that the host checks itself: a second handover, from the trash, to an invited holder. That needs new calls, and would not help in an open network, where the thief's hosts can pass it.

A model that tried to break this argument, by reading, found that it holds for anything automatic. But "the only way out" leaves out the admin, who can remove the dead keeper. Nobody has checked that this frees the trash, so the bug stays open.

## Cost
Where disks are the limit a network holds 35% less. The design entry has the rest.

## Tests
In `internal/keeper/tests/trash`: `TestAnOldAndFullSwarmHealsThoughNoTrashCanGo` has both faults. `TestAHostThatIsFullOfOldTrashEmptiesItsReserve`, `TestStatusSaysWhyOldTrashKeepsItsRoom` and
`TestKeepersThatWaitForHostsReleaseOnlyTheTrashOfGroupsThatAreWhole` have the rest. All four failed without the fix. `TestUploadsLeaveTheRoomForRepairsEmpty` in `shelf` has the host's rule.

The two runs on real processes could no longer be set up, since the swarm refuses some of their 300 files. Filled until it refused, it healed both faults within a deadline.

`TestStatusSaysWhyOldTrashKeepsItsRoom` does not ask that stores are refused: they were still taken in 2 runs of 38. That was not traced, and where the trash lies depends on the draw.

Tests that count how much a full swarm takes have lower counts, or larger hosts in proportion.

Expected failure: `TestTheReserveOutlastsDaysOfOutagesWithAKeeperDown`. `TestTheReserveOutlastsDaysOfOutages` takes the same steps with both keepers, and heals.

## Known issue
Hosts remove old trash before its week is over only when two keepers agree, if the network has several. While only one answers, a full network's outages use up its room for repairs, in about a day among homes.
`status` says that too few keepers answer. Start the keeper that is down, or remove it. A third keeper prevents it.
