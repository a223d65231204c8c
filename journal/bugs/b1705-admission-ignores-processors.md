# B1705: on machines that are short of processor, a storm can heal late, and a flood of stores slows fetches

Status: open. Effect: repair. Not reproduced.

## How it showed
In drills whose hosts all shared a few cores. [Storms](../a-storm-of-small-files.md#the-straggler) took up to 1.33 deadlines, and in [a flood on two cores](../a-flood-of-stores.md#when-the-processor-is-short) fetches failed.
In one more such flood at 0a8023c9 the drill reported no failed fetch, but the p99 was 20 s, or 33 times calm. No test shows this without depending on the machine that runs it.

## Cause
The forecast and the pace of tickets go by hosts' links and disks, and have no term for their processors.

## What was tried
Pacing tickets by the delay of pings helped little, and was not kept. In the last flood only 1.6 stores a second were taken of 99 offered, so to admit fewer would gain little there.
The drill's operators share the hosts' cores, and work for each offer that is refused.

## Known issue
Keepers do not know when hosts are short of processor. Do not run many hosts on a few cores.
