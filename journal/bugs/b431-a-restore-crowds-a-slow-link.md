# B431: on a very slow link, `get --list` can run out of three times the time that its bytes need

Status: fixed.

## How it showed
Found by the model that checked the promises, in `check/run --scenario thin-reader --seed 63001`. At 0.25 Mbit/s, with k hosts left, 19 of 20 files of 150 kB had come when `--timeout 300s` ended (P3). Their bytes need 96 s.
In two more runs all 20 came in about 240 s, with n−k hosts dead and with none. No wrong byte was given.

## Cause
What B76 left. A restore fetched 16 files at once on any link. In those two runs it had up to 105 and 158 connections, and the link dropped 4,800 and 9,300 packets.
It carried 5 MB for 3 MB of files, and stood nearly idle for 30 to 40 s at a time, we infer while connections backed off.

## Fix
A restore begins with two fetches, and follows its link by the bytes that arrive each second (`bulk/fetchwindow.go`). The time that a fetch takes would not tell a slow link from silent hosts.
- It has one fetch for each 32 KiB a second, up to 16, and one more for each that is quick.
- While almost nothing arrives, it adds one a second, so that files which cannot be had hold up no others.
- While bytes arrive, but too few, it narrows by one a second. Slow hosts look the same, so it still begins another fetch each minute. That was not enough: see [B695](b695-slow-hosts-held-up-a-restore.md).

| `thin-reader` | before | after |
|---|---|---|
| seed 63001 | 10 of 20 files when the 300 s ended | all, in 132 s |
| seed 63002 | not run | all, in 148 s |

Those were single runs, on a machine whose cores were all busy.

## Cost
On a fast link, a restore of large files has two in flight for its first second, and one of small files takes three more round trips to reach 16. On loopback, with 500 small files or 16 of 8 MiB, that was lost in the noise of four runs.
Files that cannot be had are tried
one more each second. Two files from slow hosts could hold up the next for a minute, until B695 was fixed. Files that each take minutes on a slow link still end up 16 at once, as before. The Go package has one more method, `Received`.

## Tests
`TestARestoreHasFewFetchesInFlightOnASlowLink` and `TestARestoreWidensWhenItsLinkIsNotWhatItWaitsFor`, in `internal/app/bulk`.
A second model checked the changed test. It fails if the window holds back no fetch.

## Attacked
By a model that wrote none of it, on real processes, with 100 small files on healthy hosts at the end of a list. Behind 60 files whose hosts were off, all came within a timeout of 10 s, as with 3a3fd73.
Behind ten files whose hosts were paused they took 3.2 s, and 0.2 s with 3a3fd73. Behind ten files of 1.5 MB whose hosts each sent 100 kbit/s they took 121 s, and 0.2 s with 3a3fd73: the holds under "Cost" add up.
Behind 60 files whose hosts were paused, neither version fetched any in 30 s. Each case was run once, and none on a thin link. The last two are [B695](b695-slow-hosts-held-up-a-restore.md) and [B696](b696-sixteen-stuck-files-stop-a-restore.md).
