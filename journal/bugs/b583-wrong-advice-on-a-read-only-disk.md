# B583: on a read-only disk, `host leave` told its owner to be another user

Status: fixed.

## How it showed
Found by a model that tested the operator's tools. On a disk that had gone read-only, `host leave` exited 1 with "read-only file system; run this as the user who runs the host". No user could, and nothing said how to leave.

## Cause
Every failure to write the request was given that advice.

## Fix
That advice is now only for a refused permission. For a read-only disk, the error and the volunteers' guide say to copy the folder to another disk and leave from there.
The command still fails in place, on purpose: the request could not outlive a restart, and the host could move no shelf to the trash, so it could never be told that it is safe to switch off.

## Cost
None.

## Tests
`TestLeavingOnAReadOnlyDiskIsNotBlamedOnTheUser` in `cli`. On real processes, with a read-only ext4, the steps that the error names ended with "safe to switch off", and every file was whole.

## Attacked
By a model that wrote none of the fix, on real processes. On a read-only ext4 the advice was given whether the host was running or not, and also for `--cancel`.
After a copy by `tar`, the host left, and every file was whole. On a full disk the request was written, and could be cancelled.
