# B1702: in a storm among 40,000 hosts, stores and `status` can wait a minute for the catalog

Status: partly fixed. Effect: requests. Not reproduced.

## How it showed
In [one storm on 32 keepers](../status-stores-and-pings-at-the-target.md#the-answers), etcd stalled twice. About 200,000 writes timed out and were made again, and a store took 68 s. No store failed.
That run took hundreds of cores, and has not been repeated.

## Cause
It was not shown. Members do a full share of a keeper's work, and most plain keepers had probably gone to one member.

## Fix
One cause of that skew is mended. Every keeper tried the members in the same order, so all that lost a member went on to the same other. In that storm a member had been killed, and the split was 23 to 7.
Each keeper now has an order of its own. `TestKeepersThatLoseAMemberDoNotAllGoToTheSameOther` in `catalog/quorum` had 300 of 300 go one way.

## What is left to try
Give members fewer hosts and groups, and move keepers back to a member that returns. No storm has been run with the fix, so it is not known whether it ends the stalls.

## Known issue
In so large a network, give the members more processor than the other keepers.
