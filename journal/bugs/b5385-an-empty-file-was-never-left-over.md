# B5385: a restore into a folder with no record mixed two states if the left-over file was empty

Status: fixed.

## How it showed
A model that tested the fix of [B5150](b5150-a-restore-into-a-folder-with-no-record.md) restored version 2 over a copy of version 1, which had an empty log, as a fresh LevelDB does. The exit was 0, and the log stayed.

## Cause
The search passed over empty files, since anyone may have made one.

## Fix
An empty file is judged as any other.

## What it costs
A user's own empty file must be moved away if another version has an empty one at its path.

## Tests
`TestAnEmptyFileIsLeftOverTooAndNobodyIsToldToDeleteIt` in `internal/keeper/tests/names`.
