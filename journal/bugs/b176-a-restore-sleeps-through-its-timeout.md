# B176: `get --list` sleeps through the last seconds of its `--timeout`, and fails files that can be read

Status: open.

## How it showed
In `check/run --scenario rebuild-hit --seed 51032` at 6f841ff, the only keeper was paused for 27 seconds. Every waiting `get` of one file succeeded within two seconds of its return.
A `get --list --timeout 30s` had nine seconds left, restored none of its 19 files, and said that no keeper could answer. That breaks P18: it should try "for as long as that allows".
The check let it pass as `no-keeper`. In a calm swarm, lists ended 10 and 9 seconds after pauses of 12 and 21 seconds, and single files at once.

## Cause
Between rounds a restore pauses for as long as the round took, up to ten seconds (`Restore.Run` in `bulk/restore.go`). A round against a silent keeper takes ten. If the timeout ends in
the pause, the errors of the last round are reported.

## What was tried
No fix. With a pause of one second the test passes, but a long list of misses would then keep the keepers busy.

*Left to try:* pause for at most half of the time that is left, or for only a second after a round in which no keeper answered.

## Cost
None.

## Tests
Expected failure: `TestARestoreUsesTheLastSecondsOfItsTimeout`, in `internal/app/bulk`.

## Known issue
`get --list --timeout` can make no try in its last ten seconds, so it can say `unavailable` of files that could be read by then. Nothing is lost. Run it again, or give it a longer timeout.
