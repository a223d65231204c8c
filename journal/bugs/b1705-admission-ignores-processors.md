# B1705: on machines that were short of processor, a flood of stores was queued, and starved fetches and repair

Status: fixed.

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

## Tests
`TestFewTicketsAreAtWorkOnlyWhileProcessorsAreShort` in `internal/keeper/intake`, `TestFilesThatAnOverloadedSwarmRefusesStayInBatchesAndEndAsBusy` in `internal/client/upload`,
and `TestAStoreIsRefusedAtOnceBehindAQueueThatIsLongOrStands` in `internal/app/gateway`. `drill peak --cases flood` shows it on real processes.
