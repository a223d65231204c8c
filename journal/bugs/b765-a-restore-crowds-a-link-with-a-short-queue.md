# B765: a restore crowded a slow link whose router has a short queue

Status: fixed.

## How it showed
Found by the model that tested the fix of [B695](b695-slow-hosts-held-up-a-restore.md), which caused it, on real processes (P3). Twenty files of 150 kB were restored from healthy hosts at 250 kbit/s, through a queue of 6 kB.
With `--timeout 200s` only 9 and 11 came. Before that fix all came in 117 to 120 s. It is [B431](b431-a-restore-crowds-a-slow-link.md) again.

## Cause
A restore took any keeper's answer within 250 ms as a sign that its link was free, but a short queue never delays one that long. It also went to 16 fetches at half its timeout, however well it was getting on.

## Fix
Both parts are in `bulk/fetchwindow.go`.
- Before its first fetch, a restore times a keeper's answer. A later one is prompt only if it takes less than 50 ms more, and still less than 250 ms.
- In the second half of the timeout, it goes to 16 fetches only if none has ended for an eighth of the timeout.

| with real processes, through that queue | files that came |
|---|---|
| 20 files, 200 s, before | 9, 11 and 15 |
| 20 files, 200 s, after | all, in 112, 115 and 127 s |
| 40 files, 270 s, with the first part alone | 32 and 35 |
| 40 files, 270 s, with both | all, in 231 and 238 s |

In B695's case, 100 healthy files behind ten on slow hosts still came in 2.2 s.

## Cost
A restore begins with two empty look-ups. If no keeper answers them, that takes a second, or an eighth of the timeout if that is less, and the limit stays at 250 ms.
If a keeper's answers later slow by over 50 ms for another reason, the restore takes its link to be full: it widens more slowly behind slow hosts. Files on silent hosts did not give way then either, until B766 was fixed.
Where both hosts and keepers are slow, but files keep ending, it now stays narrow to the end.
We expect a link to be crowded still if its queue holds under 50 ms, which was not tried.

## Tests
`TestARestoreStaysNarrowBehindAShortQueue` and `TestARestoreThatGetsOnStaysNarrowUntilItsTimeout`, in `internal/app/bulk`, fail without the fix.

## Attacked
By a model that did not write it, on real processes. The 20 files all came in 120 s through the queue of 6 kB, and in 119 s through one of 3 kB (123 s with 6c635dc).
The cost to files on silent hosts is real, and one keeper's death can bring it about: that is [B766](b766-slower-keepers-keep-stuck-files-from-giving-way.md). After a start on a busy link or with a paused keeper, the link is still crowded: that is [B767](b767-a-bad-start-leaves-a-restore-crowding-its-link.md).
The new tests passed 200 runs, and the package's tests three with the race detector.
