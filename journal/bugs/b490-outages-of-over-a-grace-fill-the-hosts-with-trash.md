# B490: outages of over a grace fill the hosts with trash, and leave no room for repairs

Status: open.

## How it showed
Found by a tester of fixes, in the attack on [B412](b412-short-outages-filled-the-hosts-with-trash.md). On real processes, 12 hosts with a `--space` were three fifths full, at 2 of 4.
Three at a time were frozen for one and a half graces: six times in one run, and three times in another. Every host was then full. One was killed, and in both runs 12 slots were still lost after two deadlines (P4).
With no freezes it healed in 4 s. `status` warned of the lack of room before the kill.

## Cause
A host that is away for over a grace is replaced, and those rebuilds rightly take the room that is kept for repairs. When it comes back, its own shelves go to the trash, which gives up no room for a day (P31).
So each such outage takes as much room as the host held, for a day.

## Fix
None. Three were thought through, and none was built.
- Have the trash give way to a rebuild in its first day. A stolen key can order rebuilds, and could then destroy what it has had dropped (P71). That trades late repair for lost files.
- Give the seat back to the old holder. The new shelf then goes to the trash, and takes the same room.
- Keep more room, or rebuild later. Either only changes how many or how long the outages must be, since a keeper cannot tell a host that will come back from one that will not.

*Left to try:* prefer a host that has the shelf in its trash, so that the same hosts' outages take no new room. It would not help when each host is away once.

## Cost
None.

## Tests
Expected failure: `TestOutagesOfOverAGraceLeaveRoomForRepairs` in `internal/keeper`.

## Attacked
There is no fix to attack.

## Known issue
A host that is away for over a grace (five minutes by default) is replaced, and when it comes back its old shelves keep their room in the trash for a day. If many hosts do that within a day, they can take all the free room.
Stores then wait, and a further loss is not repaired until that day is over. `status` warns of it. Add hosts or raise `--space`, and keep restarts shorter than a grace.
