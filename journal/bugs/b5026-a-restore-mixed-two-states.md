# B5026: a restore mixed two versions, or two folders, with exit 0

Status: fixed.

## How it showed
A model that acted as an operator restored night 3 of a LevelDB over night 7, as the guide advised. The database replayed the newer journal, and opened with 4,632 of 8,400 blocks missing. And `get --name h/100 --strip 1` merged heights 100 and 1000.

## Cause
A restore looked only at the paths that it listed. `--strip` refused only two files that came to one path.

## Fix
Before its first file, a restore records its version, prefix and stripped folder with the target folder. A later one of that name goes through the folder first. If a file is in a recorded version and not in its own, it names it and writes nothing.
It reads the earlier version only for a file that its own lacks, and as `NAME@N.ROOT`, which needs no keeper. If that cannot be read, the restore is `unavailable`.
All keys must lose the same folders to `--strip`, which is checked first too.

| where to keep the record | verdict |
|---|---|
| A file in the folder | Only where the next is not possible: the folder would differ from its source, and a mirror of it would store the file |
| **An extended attribute of the folder** | Chosen. It moves with the folder, whichever config or container restores |
| Beside the config | No: that may be read-only, or gone with its container |

A model that tested the first fix still mixed two versions, by restoring one whole and the other into its subfolder, or through a linked subfolder. So the records of the folders above count too, and those of the folders that the restore writes into.
That fix had also refused a user who owned only a subfolder, or shared a folder such as `/tmp`. The record now goes into those subfolders, or into a file of that user's own.

## What it costs
A restore walks the folders that it writes into, and over another version all of them. One with `--strip`, and a prefix that does not spell out those folders, lists the name twice.
A folder that was filled in another way, by an earlier release, or by moving a restored subfolder into it, has no record, so all of its files counted as the user's own. That is [B5150](b5150-a-restore-into-a-folder-with-no-record.md).

## Tests
`mixed_states_test.go` in `internal/keeper/tests/names`, and `TestARestoreNeedsNoMoreRightsThanItsFilesDo` in `e2e`. Two tests that had `--strip` merge folders, and wanted only the clashing files to fail, now want the refusal.
