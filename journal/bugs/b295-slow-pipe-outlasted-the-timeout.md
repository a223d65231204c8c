# B295: a slow pipe outlasted `--timeout` and SIGTERM

Status: fixed.

## How it showed
`verify --json --timeout 1s` of a list of 3,000 lines printed to a program that read 4 KiB a second. It was still running when that program left, after 20 seconds. So was `get --list --json` after SIGTERM.
Two runs of each showed it. That breaks P18.
Found by a model that tested the fix of B211.

## Cause
After the end of a command's time, each line had two seconds of its own, and there is a line for each file that was not done.

## Fix
The two seconds are for all the lines together (`bulk/pipes.go`). The first 10 ms of a write do not count, so a pipe that keeps up gets them all, as one did 200,000.
Both commands now end 2.3 seconds after their time.

## Cost
A slow reader misses the last lines of a command that was cut short, so a list that it saves may lack files. The exit status is then not 0. A long list still takes time to print: 5 s for those 200,000 lines.

## Tests
`TestASlowPipeHasOneGraceForAllThatIsLeft`, in `internal/app/bulk`.

## Attacked
A second model tried readers that took 4 KiB every 8, 12 and 30 ms. The first two held the command up for 71 and 14 seconds: see [B372](b372-a-steady-pipe-outlasted-the-timeout.md).
