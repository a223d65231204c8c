# B695: a few files on slow hosts held up the rest of a restore for minutes

Status: fixed.

## How it showed
Found by the model that tested [B431](b431-a-restore-crowds-a-slow-link.md)'s fix, which caused it. A list began with ten files of 1.5 MB whose hosts each sent 100 kbit/s. The 100 small files on healthy hosts that followed
took 121 s, and 0.2 s with 3a3fd73. Under a shorter `--timeout` they would have failed, which breaks "a file that fails stops no other" (P15).

## Cause
A restore set the number of its fetches by the bytes that arrived. Slow hosts bring as few as a slow link does, so it stayed at two, and began only one more each minute.

## Fix
Both parts are in `bulk/fetchwindow.go`.
- While a restore holds fetches back, it times an empty look-up at a keeper each second. On a slow link that is full, the answer queues behind the fetches. If it comes within 250 ms, the restore begins one more fetch.
- The keepers may be slow or far away too. So in the second half of `--timeout` a restore has 16 fetches whatever it has seen, as it had before B431's fix.

| with real processes, one run each | before | after |
|---|---|---|
| 100 healthy files behind ten on slow hosts | 121 s | 3.2 s (0.4 s with 3a3fd73) |
| `thin-reader`, seed 63001 | all 20 files in 132 s | all 20 in 113 s |

Sixteen or more files on slow hosts still hold up the rest, as they always did: [B696](b696-sixteen-stuck-files-stop-a-restore.md).

## Cost
Up to one small request a second to a keeper, and one more method in the Go package, `Echo`. Each slow file can still delay the others by about a second.
If the keeper takes over 250 ms to answer, they wait as before, but for half of the timeout at most.
A slow link is crowded, as before B431's fix, in the second half of the timeout. We expect the same of one whose router keeps its queue under 250 ms, and have not tried that.

## Tests
`TestFilesOnSlowHostsHoldUpOthersForSecondsAtMost` and `TestFilesOnSlowHostsStopNoOtherWhenTheKeepersAreSlowToo`, in `internal/app/bulk`, fail without the fix. `TestARestoreStaysNarrowWhileTheKeepersAnswersQueue` guards B431's.

## Attacked
By a model that wrote none of the fix, on real processes. Twenty files of 150 kB were restored at 250 kbit/s, through a queue of 6 kB. With a timeout of 200 s only 9 and 11 came, and with 300 s all came, in 264 s (136 s with 24 hosts in place of 12).
Before the fix all came in 117 to 120 s, in four runs. So the fix brought B431 back on such a link. Through a queue of 48 kB both versions took about 110 s.
That is [B765](b765-a-restore-crowds-a-link-with-a-short-queue.md), whose fix narrows both of the rules above.
