# B1705: on machines that are short of processor, a storm can heal late, and a flood of stores slows fetches

Status: open. Effect: repair. Not reproduced.

## How it showed
In drills whose hosts all shared a few cores. [Storms](../a-storm-of-small-files.md#the-straggler) took up to 1.33 deadlines, and in [a flood on two cores](../a-flood-of-stores.md#when-the-processor-is-short) fetches failed.
In one more such flood at 0a8023c9 the drill reported no failed fetch, but the p99 was 20 s, or 33 times calm. No test shows this without depending on the machine that runs it.
Four seeds of the drill also had late repairs on an overloaded machine ([B1664](b1664-the-drill-failed-on-an-overloaded-machine.md)).

## Cause
The forecast and the pace of tickets go by hosts' links and disks, with no term for their processors.

## A fix that was undone
In a flood, a keeper gave out tickets ever more slowly while most of its hosts answered pings late ([the patch](../unmerged/b1705-attempt.patch)). On three cores that made the slowest fetches about three times quicker, though still over the bar.
But it [failed plain stores while the keeper's own link lagged](b2161-a-lagging-link-failed-plain-stores.md). Two milder forms lost much of the gain. [The journal](../a-flood-of-stores.md#why-the-pause-was-undone) has the figures.

## What is left
The forecast has no term for processors, and none was built: a host that is idle in the calm cannot tell how much processor its neighbours will leave it in a storm.

## Known issue
Keepers do not know when hosts are short of processor. Do not run many hosts on a few cores.
