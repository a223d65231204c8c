# B1420: a node died or hung with the reader of its log

Status: fixed.

## How it showed
A model that checked the code against its libraries killed the reader of a keeper's log, and the keeper died at its next line, in 3 runs of 3. Once, a lone keeper whose pipe was full stopped answering.

## Cause
Go ends a program that writes to a closed pipe on stderr. Lines were also written by whoever logged them, so a full pipe held up each in turn.

## Fix
Keepers, hosts, gateways and fronts log through `system/logpipe`. It survives a closed pipe, and holds a caller up for at most 100 ms. After that it queues up to 1 MiB.

## Cost
Lines beyond that MiB are dropped, and so are those that are queued when the node ends.

## Tests
`TestAKeeperWorksThoughNobodyReadsItsLog` in `e2e`, with a closed pipe and a full one. The finder's script now holds.
