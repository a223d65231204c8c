# B395: a keeper that reached no host kept its share of the stores, and failed them

Status: fixed.

## How it showed
Found by a model that tested B261's fix, on real processes. Each of three keepers in turn was cut off from all four hosts. Two of them gave up their work. The third did not, and `status` said that stores were taken,
while 2 of 12 in one run and 6 of 12 in another ended as `busy` after 20 seconds (P28, P50). With no cut, all were taken.

## Cause
A keeper with at most one host of its own cannot tell from its pings that it is cut off. It tested its links to the other hosts only after a move had failed, and there was nothing to repair.

## Fix
It also tests them when over a third of a group's hosts fail to open their shelves (`intake/open.go`).

## Cost
Up to 32 link tests after such a failure, one round at a time. The stores that first meet the fault wait until the keeper has given up its work.

## Tests
`TestAKeeperThatReachesNoHostLeavesStoresToTheOthers` in `internal/keeper/tests/keepers` fails without the fix. With it, every keeper gave up its work and all 108 stores were taken, in three runs of the first case, one of them with small files.

## Attacked
By another model, on real processes, with twelve hosts, three keepers and constant stores. Five hosts were killed, paused, paused on and off, or had full disks: no keeper gave up its work.
Hosts that drop the packets of two keepers can make those give up their work: five made both do so, and three made one. Without this fix five did so too, but only after another host had died, and three did not, in one run.
Every store was taken, also when the five kept changing which keepers they dropped, and when the third keeper was then cut off. When its disk filled instead, that showed [B480](b480-a-few-hosts-kept-fit-keepers-resting.md). No host ran changed code.
