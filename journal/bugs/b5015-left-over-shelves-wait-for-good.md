# B5015: with sides, `host leave` can wait for good after `untrash`, or on a side with few hosts, and `status` does not warn

Status: fixed.

## How it showed
Models that tested the admin's and the volunteers' commands found three cases on real processes, at 2 of 6 (P234, P286). In each `host leave` fails, and in the first two `purge` finds nothing to free.
1. A side has just the two hosts that it needs, and the admin runs `untrash`. A second store of a file in such a group is also sent and charged again (P26).
2. Two sides are swapped, and the admin runs `untrash`. Of ten groups, 20 to 48 shelves stay.
3. A host leaves a side that has only one host to spare. It needs no `untrash`.

## Cause
1. `redraw` (`keeper/trash/untrash.go`) asks for each such seat to be drawn anew, and until then no handover begins. Only a move ends that, and the side has no host outside the group.
2. Hosts of different sides get each other's old seats, and each waits for the other. `undoRing` (`keeper/repair/ring.go`) would give the seats back, but the sides forbid that.
3. The side's only other host has a guest's seat in the same group, which it never leaves ([B825](b825-an-invited-host-in-a-guests-seat.md)).

No rule of `status` looked at shelves that stay left over.

## Fix
1. `untrash` asks for no draw that only the holder could win.
2. A ring that the sides forbid to undo has one of its seats drawn again, for a host with no stray (`breakRing`). If there is no such host, `status` says that the shelf waits for a handover.
3. This case is B825 itself, and its entry has it now. `status` warns of such a leave ([B4040](b4040-a-leave-waits-for-an-invited-host-unsaid.md)).

## Cost
One more move for each ring.

## Tests
In `internal/keeper/tests/trash`, `TestShelvesThatUntrashBringsBackGoAgainOnATightSide` was the expected failure, and `TestShelvesThatUntrashBringsBackGoAgainAfterTheSidesWereSwapped` has the second case.
On real processes the first two cases held, in one run each. In the third the host still cannot leave.
