# B292: the list that `get --json` printed could restore a replaced file

Status: fixed.

## How it showed
A list gave one path to a file, to a second, and to the first again. `get --list --json` restored the first. The list that it printed restored the second, in three runs of three. Both exited 2. That breaks P20.
Found by a model that tested the fix of B215.

## Cause
Lines were printed as files ended, so that of a replaced file could come after that of the file restored. A path's last line counts.

## Fix
Replaced files are reported before any is fetched (`Restore.Run`). In three more runs the printed list restored the right file.

## Cost
None.

## Tests
`TestTheListThatARestorePrintsEndsEachPathWithTheFileRestored`, in `internal/app/bulk`.

## Attacked
A second model restored 60 random lists with repeated paths, several spellings of one path, unknown IDs and `--latest`, and then the lists that those printed. Each pair gave the same files.
