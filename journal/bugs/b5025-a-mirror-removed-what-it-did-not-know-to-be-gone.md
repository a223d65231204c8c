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

| where to keep the note | verdict |
|---|---|
| Beside the config | No: a container or a second machine would never know |
| One row for the whole mirror | No: it would also speak for rows that other writers have added |
| **In each row's metadata** | Chosen. It changes no format, and the S3 front does not show it |

## What it costs
- About 25 bytes a row. The first mirror of an existing folder writes each row again, and so does one after a change of mounts. No file is sent again.
- A second walk. A mirror of a folder that is in use now fails unless what changes is excluded.
- A folder that is no longer a mount point on purpose needs an `rm` of the files that have gone with that.

P582 was: "`put --mirror` changes nothing if a folder in the source has been empty since before its files were stored." It is now: "`put --mirror` changes nothing if a missing file was, at the last mirror, under a mount point in the source that is none now, or was in a folder that is empty and no mirror has seen it."
P344 gains: "a file in it changes meanwhile".

## Tests
`TestAMirrorTellsAnUnmountedDiskFromADrainedFolder` in `e2e` uses real bind mounts. `TestAMirrorOfAFolderThatChangesMakesNoVersion` is in `internal/keeper/tests/names`. On other systems than Linux the code was only compiled.
