# B5025: a mirror removed files that it did not know to be gone, or was no state of its folder

Status: fixed.

## How it showed
Two models found these as operators.
- A folder was moved to a disk of its own, and mirrored. When that disk was not mounted, the next mirror removed all of its files.
- A folder that a database had drained was taken for an unmounted disk, every night.
- `--name snapshots/$DAY` with an empty variable removed every other day.
- A database flushed during a mirror. The version had the new manifest without its table, and the exit was 0.

## Cause
An empty folder was judged by its date against the rows' dates, which say nothing of mounts. A last slash was dropped. Nothing compared the folder with the walk before the commit.

## Fix
Each row that a mirror writes or keeps has a note of how far above the file its disk was mounted, and of that root's inode. A row is removed only if that folder is a mount point still. If it is empty, it must also have the same inode, since a container is given a bare mount point as a mount. A row with no note is not removed from an empty folder.
The folders are walked again before the commit, and names, sizes, times and inodes must agree. A name that ends in a slash is refused.

A model that tested the first fix got past it in four ways: with two sources that were both mounts, with a plain `put` between two mirrors, with a disk above the source, and with writes through `mmap`, which change no time.
So the note also counts the mounted sources, outlasts a `put`, and says how far above the source its disk was. And a file that some visible process had in a shared mapping at the start is read again before the commit.

| where to keep the note | verdict |
|---|---|
| Beside the config | No: a container or a second machine would never know |
| One row for the whole mirror | No: it would also speak for rows that other writers have added |
| **In each row's metadata** | Chosen. It changes no format, and the S3 front does not show it |

## What it costs
- About 25 bytes a row. The first mirror of an existing folder writes each row again, and so does one after a change of mounts. No file is sent again. For 50,000 small files that was charged 10 MB.
- A second walk. Those files, unchanged, took 3.5 to 4.4 s in three runs on three busy cores, and 3.3 to 3.7 s before. A mirror of a folder that is in use now fails unless what changes is excluded.
- A folder that is no longer a mount point on purpose needs an `rm` of the files that have gone with that.

P582 stands: "`put --mirror` changes nothing if a folder in the source has been empty since before its files were stored." The fix adds to it: "`put --mirror` changes nothing if a missing file was, at the last mirror, under a mount point in the source that is none now, or was in a folder that is empty and not known to be on its disk."
Those words do not replace the old ones, which also cover a container that is given its source as a mount. There the fix broke P582. The one exception that is meant is a folder that is known to be on its disk, and was drained.
P344 gains: "a file in it changes meanwhile".

## What was left
- [B5151](b5151-a-mirror-misses-a-disk-at-or-above-its-source.md): a disk above the source protects only empty folders, and a container that is given the source as a mount cannot tell at all.
- [B5152](b5152-a-mirror-misses-a-hidden-mapping.md): writes through `mmap` by a process that the mirror may not look at.

## Tests
`TestAMirrorTellsAnUnmountedDiskFromADrainedFolder` in `e2e` uses real bind mounts. `TestAMirrorOfAFolderThatChangesMakesNoVersion` and `TestAMirrorSeesAWriteThroughAMapping` are in `internal/keeper/tests/names`. On other systems than Linux the code was only compiled.
