# B1705: on machines that were short of processor, a flood of stores was queued, and starved fetches and repair

Status: partly fixed. Effect: requests. Not reproduced.

## How it showed
In drills whose hosts all shared a few cores. [Storms](../a-storm-of-small-files.md#the-straggler) took up to 1.33 deadlines, and in [a flood on two cores](../a-flood-of-stores.md#when-the-processor-is-short) fetches failed.
In one more such flood at 0a8023c9 the drill reported no failed fetch, but the p99 was 20 s, or 33 times calm. No test shows this without depending on the machine that runs it.
Four seeds of the drill also had late repairs on an overloaded machine ([B1664](b1664-the-drill-failed-on-an-overloaded-machine.md)).

## Cause
The forecast and the pace of tickets go by hosts' links and disks, with no term for their processors.

## A fix that was undone
In a flood, a keeper gave out tickets ever more slowly while most of its hosts answered pings late ([the patch](../unmerged/b1705-attempt.patch)). On three cores that made the slowest fetches about three times quicker, though still over the bar.
But it [failed plain stores while the keeper's own link lagged](b2161-a-lagging-link-failed-plain-stores.md). Two milder forms lost much of the gain. [The journal](../a-flood-of-stores.md#why-the-pause-was-undone) has the figures.

## Fix
Each node times its own wait for a processor, and keepers keep few tickets at work while they or most of a group's invited hosts wait. An offer that has queued for a second is `busy`,
and the gateway and the S3 front refuse at once behind a long queue. [The journal](../stores-give-way-to-processors.md) has the figures, and the cost: a flood stores fewer files.
A storm that is short of processor with no stores at all is [B3170](b3170-the-forecast-ignores-processors.md).

## It was closed too soon
On eight cores `drill peak --cases flood` then gave 4 to 32 times the calm p99, and up to 2,007 stores failed with no answer. There were two causes.
- A full gateway closed all its resting connections, and with them the stores that were on their way. Its callers then connected anew for each refusal, and readers waited behind them.
  Near the limit a reply now says that its connection ends, and the limit is 1,024, not 512.
- The drill shared the full cores, and needs most of one to offer the flood. So it timed its own wait too.

Three alternating runs each, with the nodes on eight cores:

| fetch p99, times calm | 91871831 | 76b5f670 |
|---|---|---|
| the drill on cores of its own (`cmd/drill/pinned.sh`) | 0.5, 2.5, 1.1 | 0.5, 1.6, 1.1 |
| on the same cores | 6.8, 12.3, 3.8, and 96 stores failed | 5.6, 3.2, 9.4, and none failed |

Four more runs with the new gateway shared their cores on another machine, which served a third fewer stores. They gave 27 to 70 times, and in one 55 stores failed.
Even one ticket for each keeper keeps all cores busy, as 24 hosts work on it at once. So a program that needs more than its share of them is starved.

## Known issue
If hosts, a gateway and its callers all share one machine's processors, a flood of stores can delay fetches by seconds. A gateway with 1,024 connections closes those that have been silent for two seconds, and a store that is sent on one fails with no answer. Send it again.

## Tests
`TestAConnectionThatHasJustRestedIsNotClosedForNewOnes` in `internal/app/gateway`.
`TestFewTicketsAreAtWorkOnlyWhileProcessorsAreShort` in `internal/keeper/intake`, `TestFilesThatAnOverloadedSwarmRefusesStayInBatchesAndEndAsBusy` in `internal/client/upload`,
and `TestAStoreIsRefusedAtOnceBehindAQueueThatIsLongOrStands` in `internal/app/gateway`. `drill peak --cases flood` shows it on real processes.
