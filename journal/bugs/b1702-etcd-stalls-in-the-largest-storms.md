# B1702: in a storm among 40,000 hosts, stores and `status` can wait a minute for the catalog

Status: open. Effect: requests. Not reproduced.

## How it showed
In [one storm on 32 keepers](../status-stores-and-pings-at-the-target.md#the-answers), etcd stalled twice. About 200,000 writes timed out and were made again, and a store took 68 s. No store failed.
That run took hundreds of cores, and has not been repeated.

## Cause
It was not shown. Members do a full share of a keeper's work, and most plain keepers had probably gone to one member.

## What is left to try
Spread the plain keepers over the members, and give members fewer hosts and groups.

## Known issue
In so large a network, give the members more processor than the other keepers.
