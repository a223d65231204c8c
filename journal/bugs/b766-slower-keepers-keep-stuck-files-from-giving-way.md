# B766: once the keepers answer 50 ms slower, files on silent hosts stop a restore again

Status: open.

## How it showed
Found by the tester of the fix of [B765](b765-a-restore-crowds-a-link-with-a-short-queue.md), which caused it and names it as a cost, on real processes (P15). A list had 40 files with three of their four hosts paused,
and then 100 on healthy hosts. It was restored with `--timeout 30s`, through a proxy that delayed the keeper's answers. These are the healthy files that came:

| the keeper's delay | 6c635dc | before B765's fix | with it |
|---|---|---|---|
| 100 ms from the third second on, two runs | 0, 0 | 100, 100 | 0, 0 |
| 100 ms throughout | 0 | 100 | 100 |
| none | 0 | 100 | 100 |

One keeper's death is enough. With one near keeper and two that were 100 ms away, the near one was killed during eight restores. Five got no file, and all eight got all 100 when it was left running.
Of the restores beside them from before the fix, all eight got all 100 with the kill. Two of eight got none without it, on a busy machine, and why was not found out.

## Cause
A restore times a keeper's answer once, at its start (`promptLimit` in `bulk/fetchwindow.go`). Fetches give way only after an answer that is less than 50 ms slower than that, whichever keeper gave it.

## Fix
None was tried. The measured limit could govern widening alone, and 250 ms giving way, which also needs an idle link. B765's fix should stay: 6c635dc is no better here, and without that fix a thin link does worse than with 6c635dc, with no fault.

## Tests
Expected failure: `TestFilesOnSilentHostsGiveWayAfterTheKeepersAnswersSlow`, in `internal/app/bulk`.

## Known issue
If the keepers' answers become over 50 ms slower during `get --list`, as when a near keeper dies and a far one takes over, then 16 files on silent hosts hold up the files after them, and `--timeout` can end first.
Nothing is lost. Run the same command again: it times the keepers anew.
