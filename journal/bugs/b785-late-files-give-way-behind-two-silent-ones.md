# B785: behind two files on silent hosts, a restore gets no file from hosts that answer late

Status: fixed.

## How it showed
Found by the model that tested the fix of [B696](b696-sixteen-stuck-files-stop-a-restore.md), which caused it, on real processes (P15). A list had 100 files on fast hosts, two with three of their four hosts paused,
and 600 on honest hosts whose answers came 3.5 s late. These are the files that came from the late hosts, in two runs:

| | 6c635dc | with B696's fix |
|---|---|---|
| no timeout, after 50 s | 172, 160 | 0, 0 |
| `--timeout 40s` | 131, 130 | 15, 4 |
| without the two files, after 40 s | 151, 144 | 120, 119 |

## Cause
When all fetches stall, all but the two oldest give way, and only a file that is found makes the restore wait longer (`observe` in `bulk/fetchwindow.go`). If those two are on silent hosts, no other is given the time to be found.
That lasts until the two fail, or every file has given way once.

## Fix
One more fetch stays when the others give way: the oldest of them that began less than ten seconds ago (`giveWay` in `bulk/fetchwindow.go`). If it finds its file, the restore waits that much longer for all.
If it does not, it gives way too, and another stays.

In the model's case, run once, 145 late files came in 50 s (165 with 6c635dc), and 110 with `--timeout 40s` (135). In B696's case all 100 healthy files still came within 30 s.

## Cost
Files on silent hosts give way 13 at a time, not 14. Each further file on silent hosts that is the one to stay can delay those on late hosts by about ten seconds.
Hosts that take well over ten seconds are still taken for silent, so their files come only after they have given way once.

## Tests
`TestTwoFilesOnSilentHostsStopNoneOnLateHosts`, in `internal/app/bulk`, fails without the fix.

## Attacked
By a model that did not write it, on real processes. In the first case, 142 late files came in 50 s, and none before the fix. With `--timeout 40s`, 109 came. Without the two files, 119 came in 40 s, and 123 before the fix.
Behind six files on silent hosts the late ones began about ten seconds later, and 184 had come after 70 s (179 with 6c635dc). Each was run once. Hosts that are over ten seconds late were not tried. The test passed 200 runs.
