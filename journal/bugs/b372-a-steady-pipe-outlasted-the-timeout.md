# B372: a pipe that took each line within 10 ms outlasted `--timeout` and SIGTERM

Status: fixed.

## How it showed
Found by a model that tested B295's fix. `verify --json --timeout 1s` of a list of 100,000 lines printed to a program that read 4 KiB every 8 ms. It ran for 71 seconds, through a SIGTERM at 40 (P18).
At 30 ms a read it ended after 4.5 s.

## Cause
The first 10 ms of each write were not counted, however many writes there were.

## Fix
After the end of a command's time, all its writes to a pipe have ten seconds together, of which two may be waiting (`bulk/pipes.go`).

## Cost
Such a reader misses the last lines of a command that was cut short. The command may still end ten seconds after its time. A fast reader got all 100,000 lines.

## Tests
`TestAPipeThatTakesEachLinePromptlyIsNotWaitedForWithoutEnd` in `internal/app/bulk` fails without the fix. With it, the first case ended after 11.6 s.

## Attacked
By a model that wrote none of the fix, on real processes. With `--timeout 5s` and a list of 100,000 lines, both outputs went to one pipe that took 4 KiB every 7 ms.
`verify --json` ended after 15.7 s and `get` after 6.5 s, both with exit status 4. Nothing was found.
