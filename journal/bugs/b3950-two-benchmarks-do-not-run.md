# B3950: `drill links --cases paused-keeper` and `minio.sh` fail

Status: open. Effect: tests. Not reproduced.

## How it showed
In [the release's figures](../figures-of-release-0.2.md), three runs of three each. The first ends with `the long put failed, or ended early (<nil>)`. The second failed at a PUT, and its error was not kept.

## Cause
By reading, `newLongPut` makes files for a `put` that sends each byte 3.84 times, so one through relays runs out of them. The other was not traced.

## What was tried
`drill links --cases paused-keeper --hosts 28 --link 20mbit --calm 10s --for 30s --seed 1` ran to its end on two cores. So it takes the usual links, and more cores. Both benchmarks need network namespaces and the real clock, so neither has a Go test.

## Known issue
Use `drill peak --cases leader` to time a paused keeper. The figures of MinIO are from an earlier release's runs.
