# B570: over n−k slots of a file were on one machine, and `status` did not warn

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes at 2 of 6 (P45). In a nearly full swarm, five small hosts died one after another, and repair put five slots of a file on the one
machine that had room. No warning said so, and with that machine off the file could not be read. And when a swarm that began on one machine gained eight others,
the warning ended at once, while all six slots stayed where they were for a day.

## Cause
`status` warned from the limits for new groups, which follow the swarm's shape. Nothing looked at where the groups are.

## Fix
`status` also counts the groups that have more seats on one machine than those limits allow, or over n−k in one region. It gives the worst count, names a host there,
and says if files would be lost with that machine or region (`report/crowding.go`).

Repair is as it was. It puts a slot on a crowded machine when no other has room, since the alternative is no slot at all, and moves it once a host that is a day old has room.
Letting such a machine give shelves to younger hosts, while it keeps k, was tried and undone. It failed `TestSpreadingMovesNoGoodShelfToANewcomer`: free keys could then take
all of a file's spare slots ([B45](b45-spreading-moves-files-to-one-machine.md)).

## Cost
A report reads the seats of the hosts that share a machine, and of the regions whose limit is below n and that have over n−k hosts. It is reused for ten times as long as it took.
Nothing moves a good shelf out of a region, since a label is a host's own word, so that warning can last.

## Tests
`keeper`: `TestStatusWarnsOfAMachineThatCouldTakeAFileWithIt`, `TestStatusWarnsOfARegionThatCouldTakeAFileWithIt`.
A second model checked that the older test of spreading only gained a check.

## Attacked
By a model that did not write it, on real processes at 2 of 6. Eighteen hosts on nine machines gave no such warning while `status` was polled through a restart of the keepers and of every node,
a machine's death and return, four new hosts and a `host leave`. Six hosts on five machines were warned of once twelve others had been there for a day, and that warning ended when the slots had moved.
Hosts with no `--region` count as one region, as they do for placement. So those six were also said to be "in one region, and would be lost with it", which may be untrue, and which no move ends. That is [B721](b721-hosts-with-no-label-were-called-a-region.md), now fixed.
