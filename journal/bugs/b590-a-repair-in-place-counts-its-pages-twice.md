# B590: a repair in place needs more free disk than it writes

Status: fixed.

## How it showed
Found on real processes by a model that tested B441's fix, which caused it. A swarm had exactly n hosts. One had a slot of 20 MiB cut short after its first MiB, and 46 MiB free on its disk.
Every rebuild failed with `no room left`, and the slot was still lost after two and a half deadlines (P4). The previous release healed it at once, and so did this one with 70 MiB free.

## Cause
A `.repair` file reserves its room in steps. At each step the pages that it had written counted twice: as reserved, and as gone from the disk's free space.
So it needed twice the damage, or three times a hole. `--space` was counted rightly, and only that had been tested.

## Fix
The store knows how many of the reserved bytes have been written, and leaves those out when it compares with the disk (`allowance` in `shelf/space.go`).

## Cost
None.

## Tests
`TestARepairNeedsNoMoreOfTheDiskThanItWrites` in `host/shelf`. On real processes, the case that showed the bug healed at once.

## Attacked
By a model that wrote none of the fix, on real processes, while small files were being stored. With 18 MiB of a slot overwritten, it healed with 21 and 22 MiB free, and with that part cut off, with 40.
With 12 and 30 MiB free it did not, left no `.repair` file, and healed once there was room. The try with 12 MiB left only 8 KiB of the disk free for a moment. Two repairs at once were not tried.
