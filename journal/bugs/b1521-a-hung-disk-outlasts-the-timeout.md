# B1521: a hung file system or a stopped terminal outlasts `--timeout`

Status: open. Effect: requests.

## How it showed
A model that listed the known bugs found it in the entry of B211, and called it N10.

## Cause
Only calls on pipes and sockets are left behind when the time is up (`bulk/pipes.go`).

## Fix
None yet. The command as a whole would have to be left behind, once it makes no progress after its timeout, without cutting short a list that it is still printing.

## Tests
`TestAHungOutputEndsAtTheTimeout` in `internal/app/bulk` is expected to fail.

## Known issue
A command that waits for a hung file system, or writes to a stopped terminal, does not end at its `--timeout`. Nothing is lost. Run it under `timeout -s KILL` if that matters.
