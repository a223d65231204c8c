# B1667: a slot that a corrupt file system could not read stayed `held`

Status: fixed.

## How it showed
A model that tested disk faults on real processes made one page of a shelf read as `EUCLEAN`, and `stat` went on calling its slot `held` (P25, P40).

## Cause
Ext4, XFS and Btrfs give that error for corrupt structures. The host took it for a passing trouble, so its scrub gave up on the shelf and noted no damage.

## Fix
`disk.IsBroken` includes it, and `EDEVERR` on macOS. The run on real processes was not repeated, and macOS is only vetted.

## Cost
None.

## Tests
`TestAScrubTakesACorruptFileSystemsErrorForDamage` in `host/shelf`, which failed before the fix.
