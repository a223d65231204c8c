# B5016: a host that returns can be told to trash its old shelf while that file has no slots to spare

Status: open. Effect: repair.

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

No fix has been tried.

## Tests
Expected failure, for the first case: `TestNoShelfIsHandedOverWhileItsGroupLacksSeats` in `internal/keeper/tests/trash`.

## Known issue
The first case needs a network with no other free host. Keep some more hosts than a file has slots.
