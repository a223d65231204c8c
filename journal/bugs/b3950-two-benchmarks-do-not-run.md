# B3950: `drill links --cases paused-keeper` and `minio.sh` fail

Status: fixed.

## How it showed
In [the release's figures](../figures-of-release-0.2.md), three runs of three each. The first ends with `the long put failed, or ended early (<nil>)`. The second failed at a PUT, and its error was not kept.

## Cause
`newLongPut` made files for a `put` that sends each byte 3.84 times, so one through relays could run out of them. The error says that it had exited with no failure. The cause of the second is not known.

## Fix
- The long put has as many files as its link could carry if each byte were sent once. That takes 1.8 GB of disk on the usual links, where it took 0.5.
- `minio.sh` tries its first PUT 180 times, where it tried 30. On two busy cores the servers needed over a minute to start, so that may have been the failure. It also kills them at the end, since they did not stop when asked.

## Tests
None, as both need network namespaces and the real clock. Neither failure could be shown again, so neither fix has been seen to make the difference:

| run, on two cores | before | after |
|---|---|---|
| `drill links --cases paused-keeper --hosts 28 --link 20mbit --calm 10s --for 30s --seed 1` | ran to its end | not run |
| The same with `--link 40mbit` | ran to its end, at 4 files a second of the 5 that it had | ran to its end |
| `minio.sh --small 1500 --lone 100 --large 4`, with MinIO from conda-forge | gave its figures, and then hung | not run |
| `minio.sh --small 300 --lone 20 --large 1` | gave its figures | gave its figures, and ended |
