# B5565: a file that a restore had put at `PATH.~1~` was never left over

Status: fixed.

## How it showed
A model that tested the clients had S3 write `db/1.log` and then `db`. A restore made `db.~1~/1.log`. Once `db/1.log` was deleted, the next exited 0 and kept that file (P15).

## Cause
The path on the disk is no version's key, so the file passed for the user's own.

## Fix
A restore works out where it would itself put the files of such a clash. Any other there is left over if it has a restore's mark, or if a recorded version had its key and this one lacks that.

## Tests
`TestAFileThatARestoreMovedAsideCanBeLeftOver` in `internal/keeper/tests/names`.
