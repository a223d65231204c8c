# B582: a host did not start with new flags on a full or read-only disk

Status: fixed.

## How it showed
Found by a model that tested the operator's tools. On a full disk, `holdfast host --space LESS` exited 1 with "no space left on device", so the limit could not be lowered when that was most wanted (P42, P78).
Under a supervisor that gives the flag, the host would never have started, and would have lost its seats.

## Cause
A failure to save the flags ended the command.

## Fix
If the folder already has settings, the host warns, starts with the flags that it was given, and tries to save them every five seconds (`saveHost` in `cli/host.go`).

## Cost
Until they are saved, `host status` shows the old limit, and a start without the flags goes back to the old ones. With `--count`, only `--space` reaches a host whose settings cannot be saved, and the log says so.

## Tests
`TestAHostThatCannotSaveItsFlagsStartsWithThem` in `e2e`. On real processes a host now starts on a full tmpfs and hands over its surplus. It also starts on a read-only ext4, and with `--count` on a full disk.

## Attacked
By a model that wrote none of the fix, on real processes. A single host started on a full disk with a higher `--space`, and with `--space 0`. It saved the higher one once there was room, and kept it through a restart.
A folder with `--count` started too, but lost the flag at its next start: [B680](b680-flags-of-a-count-never-saved.md).
