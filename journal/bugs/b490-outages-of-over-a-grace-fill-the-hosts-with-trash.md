# B490: many outages of over five minutes fill the hosts' trash, and leave no room for repairs for a day

Status: partly fixed. Effect: repair.

## How it showed
Found by a model that tested fixes, in the attack on [B412](b412-short-outages-filled-the-hosts-with-trash.md). On real processes, 12 hosts with a `--space` were three fifths full, at 2 of 4.
Three at a time were frozen for one and a half graces: six times in one run, and three times in another. Every host was then full. One was killed, and in both runs 12 slots were still lost after two deadlines (P4).
With no freezes it healed in 4 s. `status` warned of the lack of room before the kill.

## Cause
A host that is away for over a grace is replaced, and those rebuilds rightly take the room that is kept for repairs. When it comes back, its own shelves go to the trash, which gives up no room for a day (P31).
So each such outage takes as much room as the host held, for a day.

## Fix
Each host keeps [an empty reserve](../an-empty-reserve.md) from the first store, with 0.6 of what it holds for outages. In the model that is enough for homes' outages, even in a swarm that was full before its first.
`status` warns once the room that is left for stores is less than the last day's trash.

An earlier fix kept as much room again as the last day's trash had taken. That did not help a swarm that was already full, as in the runs above.

What is left is outages that are much worse than those. Seven full hosts heal a loss after three outages in a day, and not after twelve.
The expected failure had six outages, and has twelve so that it shows in every run. Six are not mended: a model that tested the fix saw them break the promise in four runs of six.
With only n+1 hosts one outage is enough: the host that is back must then take a shelf of every group, beside its trash. At 2 of 6, 7 of 37 slots stayed lost.

## Why the rest may be a limit
No complete fix is possible while P31 holds. A keeper cannot tell a host that will come back from one that will not, so after an outage of over a deadline P4 has made a second copy of each shelf.
Whichever copy then goes keeps its room for a day (P31), and that day is what saves files from a stolen key, which can order both drops and rebuilds (P71). So every such outage of another host takes room for a day,
and enough of them fill any swarm. Giving the seat back to the old holder only puts the other copy in the trash.

A model that tried to break this argument, by reading, found that it holds only while P31 covers every dropped shelf. P71 needs less: a copy that is under a day old, and whose seat goes back to the holder that an honest keeper's order named, could go at once. That would reword P31.
Nor does the argument cover one outage among n+1 hosts. So the bug stays open.

Two partial fixes were built, and neither was kept. Each ran on a full swarm of 7 hosts, six times for each kind of outage. The table counts the runs that healed a last loss within a deadline.

| | six hosts away in turn, two graces each | the same, four graces or more | two hosts away three times each |
|---|---|---|---|
| as it is | 0 | 0 | 0 |
| prefer a host that has the shelf in its trash | 0 | 0 | 3 |
| rebuild after three graces, unless only k slots are left | 6 | 0 | not run |

The first does not mend the case that showed the bug, and gives a host that has lost a seat the first claim on it. The second only moves the length of outage that does harm, and for that
takes half of the deadline from the repair of every true loss.

## Cost
Where disks are the limit a network holds 35% less.

## Tests
`TestAFullSwarmHasRoomForOutagesAndThenALoss` and `TestOutagesStopStoresWithAWarningWhileALossCanStillBeRepaired` in `internal/keeper/tests/repair`, `TestStoresLeaveRoomForRepairs` in `view`, and `TestTheWarningOfTrashComesBeforeStoresStop` in `report`.
`TestOutagesOfOverAGraceLeaveRoomForRepairs` is the expected failure for what is left.

## Known issue
A host that is away for over a grace (five minutes by default) is replaced, and when it comes back its old shelves keep their room in the trash for a day. Hosts keep room for the usual outages of homes. If most of a full network is away in turn within a day, that can still take all of it.
`status` warns of it, and then stores stop. If the outages go on, a further loss is not repaired until that day is over. Add hosts or raise `--space`, and keep restarts shorter than a grace.

## A fix that was undone
Where room was short, a silent host's rebuilds waited for half of the deadline. That mended outages of two graces.
A model that tested it then showed that the few hosts with room cannot take the backlog in the time that is left: one dead host's repair took 113 s of a deadline of 90, against 77 s. A plain loss matters more than repeated outages. [The patch](../unmerged/b490-attempt.patch) is kept.
