# B1702: while a large loss among tens of thousands of hosts is repaired, stores can wait for minutes

Status: partly fixed. Effect: requests. Not reproduced.

## How it showed
In [a storm of 40,000 hosts on 32 keepers](../status-stores-and-pings-at-the-target.md#the-answers), etcd stalled twice, and a store took 68 s.
In [one of 24,000 hosts on three workers](../where-the-keepers-time-goes.md) the members had time to spare. But stores had a p99 of 12 s, and then waited up to 275 s while proofs were behind. No store failed in either.
Each run took hundreds of cores, so no test shows this.

## Cause
The first was probably etcd waiting behind its own keeper's tasks. In the second a worker had fewer idle connections than hosts, and spent 39% of its time dialling.

## Fix
Each keeper tries the members in an order of its own, and [members stay in reserve](../members-in-reserve.md). A worker now keeps a connection to each of its own hosts.
In [three more storms](../where-the-keepers-time-goes.md#the-question-again), begun after the first proofs, the p99 was 7 to 15 s and the longest store took 44 s. A storm during first proofs has not been run again.

## Known issue
In so large a network, expect stores to take seconds until a storm has healed, and perhaps minutes just after a lost catalog.
