# B584: a folder that was moved by a copy that fills holes stayed over `--space`

Status: fixed.

## How it showed
Found by a model that tested the operator's tools. After `cp --sparse=never`, which is what tar, scp and rsync do by default, a host gave up seats, and kept those shelves in its trash.
It took 16.6 MB of a `--space` of 9.3 MB, with no warning in `host status`. That breaks P53.

## Cause
A shelf's slots begin 2 MiB into its file, and nearly all before them is a hole, which the copy filled. The trash gives way only to a limit that has been lowered, so that no keeper's orders can empty it.

## Fix
A host that starts over its limit frees the pages of zeros before the slots of each filled shelf, in the trash too (`shelf/holes.go`). Every file reads the same afterwards, and the host need give up no seat.
`host status` also warns when the trash is what keeps a folder over its limit.

## Cost
Such a start reads 2 MiB of each filled shelf, for at most 30 seconds; the next start goes on with the rest. What it has not reached, and the gaps between slots, stay filled.
If those are still too much, the host gives up seats as before, and is over its limit, with a warning, until that trash has gone.

## Tests
`TestACopyThatFilledTheHolesIsMadeSparseAgain` in `shelf`, and `TestWhatTheOwnerIsTold` in `volunteer`. On real processes the copied folder was back at its old size at once, and kept its seats.

## Attacked
By a model that wrote none of the fix, on real processes. A filled copy of ten shelves, with files of zeros among their slots, was started over its limit on ext4 with blocks of 4 and 1 KiB, on ext2, and on a full and a read-only disk.
It was also started with punching refused, with every second read failing or ending early, and with kills between punches. Each shelf was then compared with the original. Wherever they were compared page by page, no byte of a slot had changed, and no page had become zeros.
The host rewrote some heads and log pages, as it does after failed reads with no limit too. In one early run, which compared only whole files, they differed with no fault at all. Repeats did not show why; a scrub's second copy of a log page would do it.
The folder was back at its old size wherever the disk allowed, and every file was read afterwards. FAT, macOS, Windows and a true power cut were not tried.
