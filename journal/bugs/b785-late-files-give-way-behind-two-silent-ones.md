# B785: behind two files on silent hosts, a restore gets no file from hosts that answer late

Status: open.

## How it showed
Found by the tester of the fix of [B696](b696-sixteen-stuck-files-stop-a-restore.md), which caused it, on real processes (P15). A list had 100 files on fast hosts, two with three of their four hosts paused,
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
None has been tried. A fetch could count among the two oldest only once, so that two others stay the next time. B696's fix stays, since without it 16 such files stop files on fast hosts too.

## Cost
None.

## Tests
`TestTwoFilesOnSilentHostsStopNoneOnLateHosts`, in `internal/app/bulk`, is expected to fail. It does not show the bug without B696's fix.

## Attacked
There is no fix to attack.

## Known issue
If `get --list` is waiting for two files on silent hosts, and the hosts of the files after them take over three seconds to answer, it may restore none of those until the two have failed.
That takes about 20 seconds with `--timeout`, and up to a grace more without. Nothing is lost. Give a longer timeout, or move the two files to the end of the list.
