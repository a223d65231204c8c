# B5592: the free space of a Btrfs or ZFS pool was counted once for each host in it

Status: fixed.

## How it showed
A model that reviewed the design read it in the code. On a real Btrfs image, two subvolumes had different IDs.

## Cause
Keepers divide a disk's room among the hosts that report one `disk.ID`, and that went by the device number. Each subvolume or dataset has its own.

## Fix
On Linux the ID goes by the Btrfs file system or the ZFS pool in the table of mounts, and on macOS by the APFS container. The two subvolumes now have one ID. ZFS was tried only on a written table, and APFS only compiled.

## Cost
Datasets with quotas of their own in a large pool are counted as sharing the largest of them, which is less than they have.

## Tests
`TestSubvolumesAndDatasetsShareTheirPool` in `internal/system/disk`.
