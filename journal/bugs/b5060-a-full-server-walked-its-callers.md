# B5060: a full server walked every caller's address for each new connection

Status: fixed.

## How it showed
A model that profiled keepers found that a new caller cost over 3 ms once a keeper had 6,000 connections from as many addresses. That was in the one goroutine that accepts them, so operators waited too (P6).

## Cause
To choose the connection to close, it looked for the busiest address and the longest idle connection among all of them.

## Fix
The server keeps its connections in order of use, and counts the addresses that flood it (`rpc/connlimit.go`). [The keepers' profile](../where-the-keepers-time-goes.md) has the figures.

## Tests
`BenchmarkAcceptWhenFull` times it, and `TestIdleConnectionsOfManyAddressesCutNoCallOff` checks which connection is closed. Both are in `internal/rpc`. No test fails if it becomes slow again.
