# B766: once the keepers answer 50 ms slower, files on silent hosts stop a restore again

Status: fixed.

## How it showed
Found by the model that tested the fix of [B765](b765-a-restore-crowds-a-link-with-a-short-queue.md), which caused it and names it as a cost, on real processes (P15). A list had 40 files with three of their four hosts paused,
and then 100 on healthy hosts. It was restored with `--timeout 30s`, through a proxy that delayed the keeper's answers. These are the healthy files that came:

| the keeper's delay | 6c635dc | before B765's fix | with it |
|---|---|---|---|
| 100 ms from the third second on, two runs | 0, 0 | 100, 100 | 0, 0 |
| 100 ms throughout | 0 | 100 | 100 |
| none | 0 | 100 | 100 |

One keeper's death is enough. With one near keeper and two that were 100 ms away, the near one was killed during eight restores. Five got no file, and all eight got all 100 when it was left running.
Of the restores beside them from before the fix, all eight got all 100 with the kill. Two of eight got none without it, on a busy machine, and why was not found out.

## Cause
A restore times a keeper's answer once, at its start (`promptLimit` in `bulk/fetchwindow.go`). Fetches gave way only after an answer that was less than 50 ms slower than that, whichever keeper gave it.

## Fix
The measured limit governs widening alone. Fetches give way after any answer within 250 ms, as before B765's fix, since that also needs an idle link.

## Cost
None known.

## Tests
`TestFilesOnSilentHostsGiveWayAfterTheKeepersAnswersSlow`, in `internal/app/bulk`, fails without the fix. In the model's first case, all 100 healthy files now came (one run).

## Attacked
A model that wrote none of it had six minutes, on real processes. With the near keeper killed, eight restores of eight got every healthy file, where 6c635dc got none.
But with that keeper left running and two others 100 ms away, **16 of 24 got none**, as did all eight of 6c635dc's. The cause was not found, and the case is now among the known issues of [B696](b696-sixteen-stuck-files-stop-a-restore.md).
The changed test was read, and is as strict.
