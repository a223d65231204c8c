# B176: `get --list` sleeps through the last seconds of its `--timeout`, and fails files that can be read

Status: fixed.

## How it showed
In `check/run --scenario rebuild-hit --seed 51032` at 6f841ff, the only keeper was paused for 27 seconds. Every waiting `get` of one file succeeded within two seconds of its return.
A `get --list --timeout 30s` had nine seconds left, restored none of its 19 files, and said that no keeper could answer. That breaks P18: it should try "for as long as that allows".
The check let it pass as `no-keeper`. In a calm swarm, lists ended 10 and 9 seconds after pauses of 12 and 21 seconds, and single files at once.

## Cause
Between rounds a restore pauses for as long as the round took, up to ten seconds (`Restore.Run` in `bulk/restore.go`). A round against a silent keeper takes ten. If the timeout ends in
the pause, the errors of the last round are reported.

## Fix
The pause is at most half of the time that is left, and at least a second. A pause of one second throughout would have let a long list of misses keep the keepers busy.

## Cost
Up to four more rounds in the last twenty seconds of a timeout.

## Tests
`TestARestoreUsesTheLastSecondsOfItsTimeout`, in `internal/app/bulk`.

## Attacked
A second model paused the only keeper for 23 seconds. Lists of 40 files with timeouts of 28, 32 and 40 seconds were all restored, at 27, 29 and 33 seconds. With 25 seconds, 36 were.
`put --timeout 28s` stored all its files.

A second model read the change to `check/judge.py` that came with this bug, and found it only stricter: it adds a rule for P18, and drops the excuse `disk-full`.
