# B807: a crowd of readers took hosts past 256 MiB

Status: fixed.

## How it showed
150 restores at once took each of 24 hosts past 256 MiB (P52), with no fault. A repair of 100,000 small files came near it.

## Cause
Reads and answers to keepers had no limit but that of 4,096 connections, and the collector had none at all.

## Fix
Reads take turns, and a reader that must wait is told so. `host/limits.go` has every limit and their sum. [a-hosts-memory.md](../a-hosts-memory.md) has the design, the figures and what is left.

## Cost
At a crowded host a read begins later, and then goes faster. A download from a host that hangs up before it replies fails about 3 s later than it did, while the reader asks other hosts.

## Tests
`turns_test.go` in `rpc`, `limits_test.go` in `host`, and `queued_test.go` in `gather`. They run on fake time and count reads, not bytes of memory.
The collector's limit and the shorter copy in `slot.Open` have no test of their own.
