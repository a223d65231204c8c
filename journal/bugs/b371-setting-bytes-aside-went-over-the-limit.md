# B371: setting bytes aside took a host far over its `--space`

Status: fixed.

## How it showed
Found by a model that tested B205's fix, on real processes. A host with `--space 28MiB` held one slot of 20 MiB, and the start of its shelf was overwritten. Its folder grew to 42 MiB (P53).
With the log left alone, it stayed at 20 MiB.

## Cause
The bytes in a rebuild's way were copied to the trash with no room reserved for the copy.

## Fix
The room is reserved first, and without it the rebuild fails with `no room left`, and changes nothing there (`Shelf.Expect`).

## Cost
None. A host without room for the copy had none for the rebuilt slot either. As with any damaged slot that its host has no room to remake, the repair then needs another host.

## Tests
`TestNothingIsSetAsideBeyondTheLimit` in `host/shelf` fails without the fix. With it, the first case stayed at 22 MiB, and B205's own case still healed within 9 s.

## Attacked
By a model that wrote none of the fix, on real processes. With a spare host, the overwritten shelf of a host that had no room was healed within a deadline. Without one, a damaged slot on such a host stays lost: see [B441](b441-a-full-host-cannot-repair-its-own-slot.md).
A purge makes the same copy, and still goes over the limit: see [B442](b442-a-purge-goes-over-the-limit-while-it-copies.md).
