# B767: a restore that starts on a slow, busy link runs at half speed to its end

Status: partly fixed. Effect: requests.

## How it showed
Found by the model that tested the fix of [B765](b765-a-restore-crowds-a-link-with-a-short-queue.md), on real processes (P3), in that bug's case: twenty files of 150 kB on healthy hosts, 250 kbit/s, a queue of 6 kB, and `--timeout 200s`.
These are the files that came:

| at the start | with B765's fix | 6c635dc |
|---|---|---|
| the only keeper is paused for two seconds | 10, 11 and 14 | 12 and 14 |
| another `get` of 150 kB began two seconds before | 13 and 19 | 12 and 10 |
| neither | all, in 112 and 120 s | not run here; all, in B765's runs |

## Cause
A log of the restore's width showed three.
- It counted bytes after TLS, which passes on only whole records of 16 kB. At this speed many seconds complete none, so a full link looked idle, and each such second added a fetch.
- If the keeper's first answer was late or missing, any within 250 ms counted as prompt for the whole restore.
- If the first answer queued behind other traffic, a full queue passes for the keeper's distance.

## Fix
Bytes are counted on the connections. With no first answer, one is prompt within 100 ms. Any quicker answer lowers the limit later.
Each case was then run again, on a busy machine:

| at the start | now | 779d6422 |
|---|---|---|
| the keeper is paused | all, in 122 and 137 s | 17 and 19 |
| another `get` | 13 and 17 | 15 and 18 |
| neither | all, in 125 and 132 s | 13 |

The third cause remains, since a queue that never empties looks just like distance. To distrust every far keeper would slow many more restores than it would help.
That was tried, by counting no answer over 150 ms as prompt. The expected failure then passed. But with keepers 170 ms away, a healthy file behind 60 on slow hosts did not come in ten minutes, where it comes within 30 s. Both were on fake time. It was not kept.

## Tests
`TestARestoreStaysNarrowThoughItsFirstAnswerWasLate` in `internal/app/bulk`, and `TestBytesAreCountedBeneathTLS` in `client`. `TestARestoreStaysNarrowThoughItsLinkWasBusyAtFirst` is expected to fail.

## Known issue
On a link as slow as 250 kbit/s with a short queue, `get --list` can run at half the speed if the link is busy in its first second, and `--timeout` can then end first.
Nothing is lost. Run the same command again while the link is idle: it keeps the files that have come.
