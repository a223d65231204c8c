# B803: a restore exited 0 with one file for two names

Status: fixed.

## How it showed
A list with `Block` and `block` was restored onto exFAT. The command could exit 0 with one file, with or without `--replace`.

## Cause
Paths were compared as strings. With `--replace` the second replaced the first. Without it, on a disk with no hard links, both could find the name free before either took it.
Two names with one content were both reported as already there.

## Fix
One of the paths is restored, and the other fails. See [the design](../paths-that-a-disk-takes-for-one.md).

## Cost
`--replace` no longer replaces a file that appears during the run, or a link to a folder within the target.

## Tests
`internal/app/bulk/aliases_test.go`. A link between folders stands in for a disk that folds names, since mounting one needs root.
So no Go test covers the race on a disk with no hard links. On exfat-fuse, none of 70 restores exited 0.
