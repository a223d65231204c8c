# B441: a damaged slot on a nearly full host is not repaired without a spare host

Status: open.

## How it showed
Shown on real processes by a tester of B371's fix, from its author's lead. A swarm had exactly n hosts. One had `--space 28MiB` and a slot of 20 MiB, whose first page was overwritten.
Every rebuild failed with `no room left`, and the slot was still lost after two and a half deadlines (P4), in two runs of two. With `--space 100MiB`, or with a fifth host, it healed within a deadline.

## Cause
A damaged slot is made again in a file of its own, and checked, before any of it goes on the shelf (`Shelf.replace`). The host reserves twice the slot's size for that, as the damage may be a hole.

## Fix
None. These were weighed, and not built:
- Writing straight over the slot needs no room. But a lying helper or a power cut could then destroy its good cells, which may be needed.
- Reserving only for the holes that there are would nearly halve the room. This host would still have too little.

*Left to try:* keep only the pages that differ in the `.repair` file. That changes its format, and how a repair is finished after a crash.

## Cost
None.

## Tests
Expected failure: `TestAFullHostRepairsItsDamagedSlotWithNoHostToSpare` in `internal/keeper`.

## Attacked
There is no fix to attack.

## Known issue
To repair a damaged slot in place, a host needs free room for twice that slot. If it has less, and no host outside the group can take the shelf, the slot stays lost. `holdfast status` warns of it, with `no room left`.
Run more than n hosts, or raise that host's `--space`.
