# B5451: after all keepers restarted, a bulk `stat` waited for a stalling host at every file

Status: fixed.

## How it showed
A model that tested the fix of B3262 had one host stall its challenges. `stat` did 10 of 400 files in a minute, where it had done all in a second. No release had this.

## Cause
For a period after a restart, `stat` challenges slots whose last proof no running keeper saw. It waited 7.5 s for the same host each time.

## Fix
A keeper remembers such a stall for half a minute, and meanwhile calls that host's slots `suspect` without asking. This was not run again on real processes.

## Tests
`TestStatsAfterARestartWaitForAStallingHostOnlyOnce` in `internal/keeper/tests/status`.
