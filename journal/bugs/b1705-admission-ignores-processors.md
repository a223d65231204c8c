# B1705: on machines that are short of processor, a storm can heal late, and a flood of stores slows fetches

Status: partly fixed. Effect: repair. Not reproduced.

## How it showed
In drills whose hosts all shared a few cores. [Storms](../a-storm-of-small-files.md#the-straggler) took up to 1.33 deadlines, and in [a flood on two cores](../a-flood-of-stores.md#when-the-processor-is-short) fetches failed.
In one more such flood at 0a8023c9 the drill reported no failed fetch, but the p99 was 20 s, or 33 times calm. No test shows this without depending on the machine that runs it.
Four seeds of the drill also had late repairs on an overloaded machine ([B1664](b1664-the-drill-failed-on-an-overloaded-machine.md)).

## Cause
The forecast and the pace of tickets went by hosts' links and disks, with no term for their processors.

## Fix
In a flood, a keeper now gives out tickets ever more slowly while most of its hosts answer pings later than at their best (`intake/strain.go`). [The journal](../a-flood-of-stores.md#giving-way-to-strained-hosts) has the figures.
On three cores the median fetch is then 2 to 6 times quicker, but the p99 is still four or five times calm. On two it is not enough, and a fetch failed.

## Cost
In that flood, 1.1 stores a second instead of about 3, and on five cores 0.8 instead of 7.8. A keeper whose own link or route has grown slower also slows a flood, for up to 20 minutes.

## Tests
`TestAFloodGivesWayWhileMostHostsAnswerLate` in `keeper/intake`.

## What is left
The forecast has no term for processors, and none was built: a host that is idle in the calm cannot tell how much processor its neighbours will leave it in a storm.

## Known issue
Keepers slow a flood only once hosts have begun to answer late, and do not allow for processors in their forecast. Do not run many hosts on a few cores.
