# B354: `get --json -o /dev/stdout` added a line of JSON to the file in a pipe

Status: fixed.

## How it showed
`get CID --json -o /dev/stdout | wc -c` counted 106 bytes of a file of 6, with exit 0. Without either flag the bytes were right. That breaks P2.
Found by a model that tested the clients, and wrote none of the code.

## Cause
`get` prints no result where the file goes to standard output. But it saw that `-o` named standard output only if that was a file on a disk.

## Fix
It sees that of pipes and devices too.

## Cost
None.

## Tests
`TestNoLineOfJSONFollowsAFileIntoThePipeThatIsStandardOutput`, in `internal/app/cli`.

## Attacked
A second model that tested the clients, and wrote none of the fix, reran the case. With `--json`, just the file's bytes came through `/dev/fd/1`, `/proc/self/fd/1`, `/dev/stderr` and `/dev/fd/3` on the same pipe, a named pipe that was standard output too,
and a file opened for appending. `-o /dev/null` still prints its line.
