# B845: a store could include the operator's key if its path was given in another case

Status: fixed.

## How it showed
On exfat-fuse, `put --config stick/k/OP.toml stick/k` stored `op.toml`, which has the key, and exited 0. A list that was named in another case was stored too, and `--remove` tried to delete it.

## Cause
A store knows its own files by their inode numbers, and that driver gives each spelling of a path its own.

## Fix
On such a disk, `put` refuses a config, list or folder whose path is not spelled as the disk lists it.

## Cost
`put` reads the folders above those paths once. A file that the shell redirects output to has no path to check.

## Tests
`TestAStoreRefusesASpellingByWhichItWouldNotKnowItsList` in `internal/app/bulk`.
