# B1521: a hung file system or a stopped terminal outlasted `--timeout`

Status: fixed.

## How it showed
A model that listed the known bugs found it in the entry of B211, and called it N10.

## Cause
Only calls on pipes and sockets are left behind when the time is up (`bulk/pipes.go`).

## Fix
Once its timeout is over or it has been interrupted, a command that adds nothing to its output file for 12 seconds is left behind, and the program exits 4 (`cli/timeout.go`).
That is no worse than a kill, which every command survives. A list that is still being written to a slow disk is not cut short.

## Tests
`TestATimeoutEndsACommandWhoseTerminalIsStopped` in `e2e`, on a real terminal. It replaces a test of one writer, which a fix in the command as a whole cannot pass. A hung file system was not tried.
