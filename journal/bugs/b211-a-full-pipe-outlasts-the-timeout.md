# B211: a pipe that did not move outlasted `--timeout` and an interrupt

Status: fixed.

## How it showed
`get CID --timeout 4s | PROGRAM` was still running after 12 seconds if the program read nothing, and SIGTERM did not end it. So were `get -o` to a named pipe, `get` and `verify`
with a list from a pipe, and `put`, `get --list` and `verify` with their lines going to a full one. That breaks P18.
Found by a model that tested the clients, and wrote none of the code.

## Cause
Opening, reading and writing a pipe cannot be called off. Only `put`'s input allowed for that.

## Fix
Such a call is left behind once the command's time is over (`bulk/pipes.go`). A write to standard output or error still has two seconds, so that the failures are printed to a pipe that moves.
A fetch no longer writes what it has read ahead once its context has ended.

## Cost
Bytes that go to a pipe are copied once more. A reader that pauses for two seconds after the timeout misses the remaining lines, and may get half of one; the exit status is then not 0.
A terminal that has been stopped, or a file system that hangs, can still hold a command up.

## Tests
`TestATimeoutEndsACommandWhosePipeDoesNotMove` and `TestWhatWasNotDoneIsStillPrintedAfterATimeout`, in `internal/app/cli`.

## Attacked
A second model tried a full pipe as standard output, as both outputs and as `/dev/stdout`, and named pipes that nobody opened. Each command ended within about four seconds of its timeout.
A pipe that moved slowly still held a command up: see [B295](b295-slow-pipe-outlasted-the-timeout.md).
