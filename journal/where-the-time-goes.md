# Where the time goes

## A question for real machines
Does a swarm at the target's own rates, with capped disks, heal as [the beds](test-beds-for-healing.md) say, and what does it wait for? One machine can neither cap sixty disks apart nor carry sixty links of 100 Mbit/s.
Sixty hosts are the fewest of which 5% is three. Two such swarms run, with the weights of 2 and 2.4 PB, since a forecast needs two points.
