# B1132: where hosts' kernels use BBR and their disks are not the limit, a storm takes a quarter longer than its forecast

Status: fixed.

## How it showed
Storms on 60 machines with links of 100 Mbit/s and round trips of 60 ms took 0.93 and 0.96 of a deadline of two minutes. The forecast for their links is 0.77. [The runs](../hard-disks.md#the-second-answer).
A swarm of such hosts that is filled to the limit of 0.85 might so miss the deadline.

## Cause
Those machines used the congestion control BBR, and about an eighth of what hosts sent never arrived. The machines' network devices had dropped packets, probably in BBR's bursts. A host picked another control only on links under 7 Mbit/s.
Under CUBIC, which most systems use, the same storm took 0.82, and the forecast was raised to cover that.

## Fix
A host whose kernel would use BBR sets CUBIC on its sockets, or Reno if its user may not choose CUBIC (`avoidBBR` in `host/link`).
The storm on 60 machines was not run again, and has never been run under Reno.

## Cost
CUBIC and Reno are slower than BBR on a long path that loses packets at random. That was not measured.

## Tests
`TestAHostsSocketsDoNotUseBBR` in `host/link`, on a kernel that has BBR.
