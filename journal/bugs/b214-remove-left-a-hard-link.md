# B214: `put --remove` left a hard link, and exited 0

Status: fixed.

## How it showed
`put --remove a b`, where `a/x` and `b/x` were hard links to one file, exited 0 and left `b/x`, so no space was freed. That breaks P15.
Found by a model that tested the clients, and wrote none of the code.

## Cause
The second link was taken for the same argument given twice, and dropped.

## Fix
A file is dropped as a repeat only if its folder is the same too.

## Cost
Such a file has two equal lines in the list.

## Tests
`TestEachHardLinkIsRemovedOnce`, in `internal/app/bulk`.

## Attacked
A second model removed 30 files with four links each, in three folders, one of which was named three times, once through a symbolic link. None was left, and the list restored them all.
