# B5151: `put --mirror` in a container can remove an unmounted disk's files from the name, if the source lies as deep on the disk as beneath it

Status: partly fixed. Effect: wrong answer.

## How it showed
The models that made and tested the fix of [B5025](b5025-a-mirror-removed-what-it-did-not-know-to-be-gone.md) left two cases. In each the disk is missing, the bare mount point has a stray file such as a log, and the mirror removes the disk's files with exit 0.

| the disk | what protected its files |
|---|---|
| Is mounted above the source | Only an empty folder on their path |
| Is behind a source that a container is given as a mount | Nothing, which broke P582 |

## Cause
A row's note said only how far above the source its disk was, so a missing disk could not be told from a source that had moved. And a mount point passed whatever was behind it, since each night's snapshot may be another file system.

## Fix
The note has two more facts.
- **The mount point above the source,** as a hash of its path without numbers, dates and UUIDs. If a source still lies under that path, and it is not that mount, no row of it is removed.
- **The mounted folder's depth within its file system,** from `/proc/self/mountinfo`. A container that is given `/mnt/node` sees `/node` while a disk is at `/mnt`, and `/mnt/node` while none is. A row is removed only if that is the same.

Two disks can have one such depth. So in a bind mount, a folder that is empty, and whose change time is before its row's date, keeps the row, as P582 says. A copy made by `cp -a` has a new change time, and passes.

| fact | why not |
|---|---|
| Device number, or `f_fsid` | Differs for each snapshot of ZFS or Btrfs, and may after a reboot |
| The source's inode | Differs for each copy or checkpoint, so all rows would be written again each night |
| The mounted folder's path, even without its numbers | Differs for snapshots such as `31Jan` and `01Feb`: [B5384](b5384-mirrors-were-refused-with-no-disk-missing.md) |
| Some file is unchanged | A node that starts without its disk makes the same first files |

## What it costs
- Up to 20 more bytes in a row that is not on the root's disk. The next mirror writes those rows once more.
- A mirror with a file to remove is refused if a bind mount's folder lies at another depth than last time.
- It is refused too if a snapshot of a disk is bound, and a folder was drained between the last snapshot and its mirror, and not touched since.

P582 keeps its words, but for the exception that B5025 gave: a folder that is known to be on its disk, and was drained.

## A fix that was undone
[A fingerprint in each note](../unmerged/b5151-attempt.patch) had the folder's inode and birth time, and its file system's ID. A row was removed only if one was the same, or all of a file system was mounted as far above. That refused `twin`, and both cases of B5383.
But a model that tested it found plain mirrors refused at every run, until an `rm`: after a restore onto a new disk, and after a reboot with the source in a bound tmpfs. Those look just like a missing disk, and backups that stop are worse than a removal that the version before makes good.
It also still missed a bind of a folder of the same disk, which looks just like a nightly copy. And its first run wrote every row again, so a mirror at the quota was denied.

## Tests
`TestAMirrorKeepsTheFilesOfAMissingDiskAtOrAboveItsSource` in `e2e`, with real mounts: eight cases that must be refused, and nine that must pass. Its case `twin` is the expected failure.

## Known issue
If `/data` of a disk is bound to `/data` of the host, and that is given to a container, the mirror sees the same depth with and without the disk. So it does if the Btrfs subvolume `/@data` is mounted at `/mnt` of an ext4 root. Only an empty folder then stops it. A disk that is missing behind a network share is not seen either.
Run `mountpoint` on the disk before the mirror, outside the container. Files that were removed are still in the version before.
