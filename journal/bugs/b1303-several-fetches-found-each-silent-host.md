# B1303: when several hosts went silent, many fetches had to find that out

Status: fixed.

## How it showed
With 5% of hosts silent and 5% late, a long-lived client's fetch p99 was 2.07 times calm in one run of three.

## Cause
Each of those hosts cost a fetch some round trips. It was held against the host only when that fetch ended, so those that began meanwhile paid too. Seven such fetches are the p99 of a run.

## Fix
The host is marked as soon as it is late, and for ten seconds short reads ask two spares from the start (`gather/silence.go`). [The journal](../one-memory-of-slow-peers.md#hosts-that-go-silent-together) has the figures.

## Tests
In `internal/gather`: `TestAFetchPassesOverASilentHostBeforeTheOneThatFoundItHasEnded` and `TestOnlyOneFetchWaitsForHostsThatGoSilentWithinSeconds`.
