# B5381: with no keeper, one file of the user's made `get --name NAME@N` take minutes, or fail

Status: fixed.

## How it showed
A model that tested the fix of [B5150](b5150-a-restore-into-a-folder-with-no-record.md) paused the keeper, and restored into a folder with no record and one file of its own. That took 160 s instead of 44. With `--timeout 60s` it exited 4, and said that no host had a version of the name, though one had just been read.

## Cause
The search for left-over files waited without a limit for the keepers to name the latest version, and then for the hosts to show the highest.

## Fix
The keepers get 5 s. Without them the search gets 10 s, begins with the eight versions up to this one, and cannot fail the restore, so its errors are not shown. Each step takes at most a quarter of the time before a deadline.

## What it costs
Such a restore still takes up to 15 s longer than one with no file of the user's: 59 s against 44 with the keeper paused. A version that the search does not reach can leave its files unnoticed, which is part of B5150.

## Tests
`TestAnOwnFileDelaysARestoreLittleWhileTheKeeperIsSilent` in `internal/keeper/tests/names`.
