# B5016: a host that returns can be told to trash its old shelf while that file has no slots to spare

Status: fixed.

## How it showed
Models that tested the core on real processes, and read the simulator's seeds, found four cases in which a seat is given or taken against a rule. None lost a file.
1. At 2 of 4, a host returned with an old shelf after two other holders had died. The shelf went to the trash while `stat` showed two slots held (P517), in three runs of three.
2. A standby was passed over 4 times in 34, so its shelf was rebuilt for nothing (P341).
3. A host whose ban waits can be drawn to take an honest stand-in's good shelf (seed 375). That is [B3978](b3978-liars-whose-bans-wait-keep-seats-moving.md).
4. If sides are signed with exactly k seats each, one side can have k−1 between two moves (P93).

## Cause
1. A host may not hold two shelves of a group. So `makeRoom` (`keeper/repair/rebuild.go`) has it hand the old one over before it takes a lost seat, and does not wait for the group to be whole, which it could never be.
   The host still challenges its successor first, and the trash is read from for a day.
2. It is not traced. A move that failed while the host was away may have made it a last resort (`preferred` in the planner).
3. The planner does not ask whether a ban waits, for a seat that lacks no slot.
4. The two seats move one at a time, in either order.

## Fix
1. No host makes way any more. It rebuilds the lost seat beside its stray, which is handed over once the group is whole. That removed the one handover that did not check its group.
2. A standby is asked first however its host's rebuilds have gone, since the absence that made it one fails those too. A test of the planner shows that this passed one over. The four real cases left no record, so another cause is not ruled out.
3. See B3978.
4. This breaks no promise, and is unchanged. Between the two moves the group still has a host that stands in for another side, which is the scope of P93. The side that has k−1 seats still has its kth slot, on the old shelf or in the trash.

## Cost
1. Until the group is whole, such a host has two shelves of it. Only one has a seat.
2. A host that stalls as a standby now costs each of its seats 90 s, and not only the first few.

## Tests
`TestNoShelfIsHandedOverWhileItsGroupLacksSeats` in `internal/keeper/tests/trash` was the expected failure, and the first case held on real processes, in one run.
`TestAStandbyIsAskedFirstThoughItsHostHasLatelyFailedRebuilds` in the planner has the second.
