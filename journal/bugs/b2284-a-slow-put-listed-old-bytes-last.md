# B2284: overlapping runs of `put` ended the list with the old bytes

Status: fixed.

## How it showed
A model that tested the clients replaced a file by a rename during a slow `put --list`, and stored the new one with a second run. The first appended its line last. Both exited 0, and `get --list --latest` restored the old bytes (P114, P22).

## Cause
Only the open descriptor was checked for a change, and a rename does not show there.

## Fix
Just before a line is written, the path is looked at again. If it no longer has the file that was opened, and the list has since gained a line that gives the path other bytes, the file fails. The error has the old content ID.
Without `--list` the list cannot be read, so any file that was replaced during its store now fails, as one that was written to does. One that was only deleted is still printed, since its line is the only way back to it.
The list is not locked, as a stopped run would then block all others. A run that is stopped between that look and its write appends late, so it looks again afterwards, fails the file, and says what to do.

## Tests
`TestASlowStoreDoesNotEndTheListWithOldBytes` and `TestARunThatIsStoppedJustBeforeItsLineFails` in `internal/app/bulk`.
