# B210: `put --remove` deleted files that had just been written to

Status: fixed.

## How it showed
`put --remove --min-age 1h --rate 16mbit` was given 24 old files, and a program appended to each a second and a half later. In each of two runs, 14 were deleted within ten seconds.
The deleted bytes had been stored, but a writer that comes back finds its file gone. That breaks P23.
Found by a model that tested the clients, and wrote none of the code.

## Cause
Up to 32 files were checked for their age at once, and then waited for one of as few as two turns. Nothing checked the age again.

## Fix
A file's age is checked when its turn comes, and again before it is removed.

## Cost
One more look at each file.

## Tests
`TestAFileThatChangesWhileItWaitsForItsTurnIsNotRemoved`, in `internal/app/bulk`.

## Attacked
A second model appended to 24 old files a second and a half into a `put --remove`, on real processes. None was deleted.
