# B1702: in a storm among tens of thousands of hosts, stores can wait for minutes

Status: partly fixed. Effect: requests. Not reproduced.

## How it showed
In [a storm of 40,000 hosts on 32 keepers](../status-stores-and-pings-at-the-target.md#the-answers), etcd stalled twice, and a store took 68 s.
In [one of 24,000 hosts on three workers](../where-the-keepers-time-goes.md) the members had time to spare. But stores had a p99 of 12 s, and then waited up to 275 s while proofs were behind. No store failed in either.
Each run took hundreds of cores, so no test shows this.

## Cause
The first was probably etcd waiting behind its own keeper's tasks. In the second a worker had fewer idle connections than hosts, and spent 39% of its time dialling.

## Fix
Each keeper tries the members in an order of its own, and [members stay in reserve](../members-in-reserve.md). Nothing has been done about the connections.

## Known issue
In so large a network, give each plain keeper well under 3,000 hosts, and expect slow stores until a storm has healed.
