# B1702: while a large loss among tens of thousands of hosts is repaired, stores can take ten seconds or more

Status: partly fixed. Effect: requests. Not reproduced.

## How it showed
In [a storm of 40,000 hosts on 32 keepers](../status-stores-and-pings-at-the-target.md#the-answers), etcd stalled twice, and a store took 68 s.
In [one of 24,000 hosts on three workers](../where-the-keepers-time-goes.md) the members had time to spare. But stores had a p99 of 12 s, and then waited up to 275 s while proofs were behind. No store failed in either.
Each run took hundreds of cores, so no test shows what is left.

## Cause
The first was probably etcd waiting behind its own keeper's tasks. In the second a worker had fewer idle connections than hosts, and spent 39% of its time dialling.

## Fix
Each keeper tries the members in an order of its own, and [members stay in reserve](../members-in-reserve.md). A worker now keeps a connection to each of its own hosts.
It also [uses all its descriptors](../keepers-in-a-storm.md), lets polls and first proofs give way, and no longer takes its hosts' delays for its own.
With 40,000 hosts no store then failed or waited for proofs, and the longest took 24 s.

## What is left
The p99 was 8.9 s in that run, whose workers had too few descriptors, and 4.5 s at a quarter of the size with enough. Workers with half a core for each 1,000 hosts still fall minutes behind on proofs, and stores wait for that.

## Tests
Each change has one that names this bug, in `internal/rpc` or in `node`, `audit`, `judge`, `load` or `repair` under `internal/keeper`.

## Known issue
In so large a network, expect stores to take seconds until a storm has healed. Give each keeper 65,536 open files, and a core for each 1,000 of its hosts.
