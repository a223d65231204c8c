# B5151: `put --mirror` in a container can remove an unmounted disk's files from the name, if the source lies as deep on the disk as beneath it

Status: fixed.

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

## Two disks of one depth
That left a missing disk unseen if the folder beneath it lay as deep in its own file system, as when `/data` of a disk is bound to `/data` of the host.
So the note also has a fingerprint: a hash of the folder's inode and birth time, and one of its file system's ID. A row is removed only if one of these holds.

| evidence | as for |
|---|---|
| The same folder | The same disk by any path, or a snapshot of it by ZFS, Btrfs or LVM |
| The same file system, mounted from the same depth | Each night's copy or checkpoint |
| The whole of a file system is mounted, then and now, as far above the source | A new disk each night. What a missing disk uncovers lies deeper in its own |

Each of the first two facts was rejected above, since it changes every night for somebody. Together they do not, and a row keeps its note for as long as that still matches, so no rows are written again.

Anything else cannot be told from a missing disk, and is refused. That costs a source that is copied to another disk and loses a file before its first mirror there: it needs an `rm` of that file.
A container that is given a new copy on a new file system each night is refused whenever a file has gone. It must be given that file system's root.

A mirror sees mounts only on its own machine. What a server exports as a share is the source, whatever lies behind it there.

## Tests
`TestAMirrorKeepsTheFilesOfAMissingDiskAtOrAboveItsSource` in `e2e`, with real mounts of tmpfs and binds. Snapshots of ZFS, Btrfs and LVM were not tried.
Its case `moved` passed a source that had moved and lost a file, which looks just like B5383's missing disk. That is now the refusal `moved-and-changed`.
