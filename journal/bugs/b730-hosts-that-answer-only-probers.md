# B730: hosts with over a third of the seats can stop all repair

Status: open. Effect: repair.

## How it showed
Found by a model that read the documents. The threat model admitted it under [B36](b36-stallers.md), whose fix does not reach it.
On fake time, at 2 of 4, two of a file's holders answered other hosts' pings and no other call. Two deadlines later their slots had not been rebuilt, though hosts were free (P4).
Without the trigger the test finds nothing. It has not been run on real processes.

Seed 52248 at 2e387c5 shows that a large outage lowers the share, since the seats of gone hosts are not counted. After 24 of 40 hosts had gone, 11 liars with 23 of 168 seats stopped the only keeper's clock.
The 24 came back, but were not taken for good again in the four hours that the run lasted. Stores and `end-wait` were refused too, and `status` warned.

## Cause
A keeper that misses hosts with over a third of its seats, which other hosts reach, takes the fault for its own, and stops the clock by which it times hosts (`Reach.Blind` in `judge/clock.go`).
It sees the same whether those hosts ignore it or its own network is broken.

## What was tried
Nothing new. Keepers once confirmed such a silence among themselves, and then declared most of a sound swarm gone whenever they were cut off together: see [the choice that was made](../when-all-keepers-are-cut-off.md).

## Tests
`TestHostsWithOverAThirdOfTheSeatsThatAnswerOnlyProbersAreReplaced` in `internal/keeper` is an expected failure. It also shows the warning, and that revoking those hosts ends it.
A second model saw it show the bug in five runs of five, and not when those hosts were stopped instead.

## Known issue
If hosts with over a third of all seats answer other hosts and no keeper, the keepers take the fault for their own, and declare no host gone. Those hosts' slots are then neither proved nor rebuilt.
After a large outage a third of the remaining seats is enough, and stores can stop too. `status` warns. Check the keepers' network, and if that is sound, revoke those hosts.
