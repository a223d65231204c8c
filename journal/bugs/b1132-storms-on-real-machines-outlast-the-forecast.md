# B1132: where hosts' kernels use BBR and their disks are not the limit, a storm takes a quarter longer than its forecast

Status: open. Effect: repair.

## How it showed
Storms on 60 machines with links of 100 Mbit/s and round trips of 60 ms took 0.93 and 0.96 of a deadline of two minutes. The forecast for their links is 0.77. [The runs](../hard-disks.md#the-second-answer).
A swarm of such hosts that is filled to the limit of 0.85 might so miss the deadline.

## Cause
Those machines used the congestion control BBR, and about an eighth of what hosts sent never arrived. The machines' network devices had dropped packets, probably in BBR's bursts. A host picks another control only on links under 7 Mbit/s.
Under CUBIC, which most systems use, the same storm took 0.82, and the forecast was raised to cover that. Until hosts choose their own, set `net.ipv4.tcp_congestion_control` to `cubic`.

## Tests
`TestB1132AStormUnderBBROutlastsTheForecastForLinks` in `keeper/forecast` is the expected failure. It compares the forecast with the measured storm, and runs none.
