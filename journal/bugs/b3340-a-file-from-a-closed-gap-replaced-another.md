# B3340: a restore put one file over another, and exited 0

Status: fixed.

## How it showed
A model that had not written `get --strip` found it by reading, and then on fake time. A name has `a/1000` and `b/1000`, and the part of its listing with the first cannot be read for a minute.
`get --name --strip 1 --replace --timeout 5m` restored `b/1000` as `1000`, and later put `a/1000` over it. No file failed.
The same happened without `--strip` where the disk takes two paths for one, as with a link between two folders.

## Cause
`--strip` saw two keys with one path only within a batch, and blamed the later key, which the pass after a gap does not report again.
The check for files that were replaced afterwards left out the last batch of each pass, though another pass may follow it.

## Fix
A stripped path is given out once for the whole restore, so the second key fails, in whatever batch. Before, `--replace` let a later batch overwrite the file, and only said so.
Any batch that another may follow is looked at again in the end. See `TestAFileFromAGapThatClosesNeverReplacesAnotherUnseen`.

## Cost
`--strip` keeps a hash of each path and a pointer, which is 24 bytes and the map's slack. That was not measured with a million files.
