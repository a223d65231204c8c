# B767: a restore that starts on a busy link, or with a paused keeper, crowds a slow link to its end

Status: open. Effect: requests.

## How it showed
Found by the model that tested the fix of [B765](b765-a-restore-crowds-a-link-with-a-short-queue.md), on real processes (P3), in that bug's case: twenty files of 150 kB on healthy hosts, 250 kbit/s, a queue of 6 kB, and `--timeout 200s`.
These are the files that came:

| at the start | with B765's fix | 6c635dc |
|---|---|---|
| the only keeper is paused for two seconds | 10, 11 and 14 | 12 and 14 |
| another `get` of 150 kB began two seconds before | 13 and 19 | 12 and 10 |
| neither | all, in 112 and 120 s | not run here; all, in B765's runs |

## Cause
Only partly known. If the first answer is late or missing, any answer within 250 ms counts as prompt for the whole restore (`promptLimit` in `bulk/fetchwindow.go`), which is B765 again. That was read from the code, and shown on fake time.
But 6c635dc, which times no answers, does as badly, so there is another cause. It may be that a restore adds a fetch for each second in which its link is idle, and that crowded fetches themselves leave it idle. That was not checked.

## Fix
None was tried. B765's fix did not cause this, and should stay.

## Tests
Expected failure, for the first cause alone: `TestARestoreStaysNarrowThoughItsFirstAnswerWasLate`, in `internal/app/bulk`.

## Known issue
On a link as slow as 250 kbit/s with a short queue, `get --list` can run at half the speed or less if the link is busy or the keeper is silent in its first seconds, and `--timeout` can then end first.
Nothing is lost. Run the same command again while the link is idle: it keeps the files that have come.
