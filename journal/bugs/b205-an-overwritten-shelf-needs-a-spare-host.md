# B205: an overwritten shelf is not repaired without a spare host

Status: open.

## How it showed
Found by a tester of the hosts and keepers, who wrote none of the code. On real processes, a swarm had exactly n hosts, and the start of one shelf's file was overwritten, through its log
and its first slot's header. That slot was still lost after two and a half deadlines (P4), in three runs of three. With the log left alone it healed in 5 s.

## Cause
A host writes only over zeros, or over the same slot. With its header and its line in the log both gone, nothing says whose the bytes are, so a repair in place fails with `the place is taken`.

## What was tried
No fix. The rule keeps a false order from destroying a slot whose header is only unreadable for the moment, and one spare host is enough for the repair.

*Left to try:* copy the unknown bytes to the trash, as a purge does, and then write the slot.

## Cost
None.

## Tests
Expected failure: `TestAShelfWhoseStartIsOverwrittenIsRepairedWithNoHostToSpare` in `internal/keeper`.

## Known issue
If a shelf loses both its log and a slot's header, its own host cannot repair that slot, so it stays lost while no other host is free. `status` warns. Add a host, or have the owner delete the shelf's file.
