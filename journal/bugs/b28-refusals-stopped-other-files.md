# B28: eight refused files stopped all the rest, and `put --rate` failed on a healthy swarm

Status: fixed.

## How it showed
1. A swarm had room for small files and none for large ones. Once eight large ones had been refused, `put` tried none of the small ones after them, at every run.
2. With the default deadline, `put --rate 500kbit` failed 6 of 8 files of 2.5 MB, which it stored one by one.

## Cause
1. Any eight refusals in a row were taken to mean that the swarm took nothing. With `--timeout`, the refused files held every place until the time was up.
2. A connection filled 64 KiB before it wrote, and shared the rate with some hundred others. Its host heard nothing for two minutes, and hung up.

## Fix
1. A file is spared the wait only if eight that are no larger were refused in a row, or no keeper answered them (`bulk/window.go`). With a timeout, `put` first tries every
   file as if it had none, and then spends the rest on those that were refused, smallest first (`bulk/store.go`).
2. A connection writes what it has after 100 ms (`rpc/request.go`), and takes a two-hundredth of a second's bytes at each turn (`client/core/throttle.go`).

## Cost
On a swarm that refuses everything, a folder of 10,000 files of random sizes makes about 60 tries before `put` gives up, where it made 8. Under a low rate, writes are smaller.

## Tests
`TestFilesThatAreRefusedStopNoSmallerOne` and `TestStoresThatShareALowRateLeaveNoHostWaiting`.

## Attacked
A second model undid the rule of sizes and the early write, and a test fails for each. Twelve duplicates that were read back under `--rate 500kbit --remove` all passed, and none was stored again.
