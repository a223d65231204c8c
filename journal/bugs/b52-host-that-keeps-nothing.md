# B52: a host that keeps nothing, and works each cell out from the others, passes every proof

Status: open.

## How it showed
On real processes at f0f747d, hosts erased 199 of 1,008 slots, and answered each challenge by reading the file from the other hosts. They gave 597 proofs in two
deadlines and kept every seat, with `slots_lost` 0. `verify` said 24/24 of a file that had 10 slots erased. Seven honest hosts then left, and that file was lost.
This breaks P4, P24, P25 and P55. P3 holds as worded, since it counts such hosts as lying.

## Cause
A slot is a public function of a public file. A proof shows that its host could get the cell within the grace, and not where the cell lay.

## What was tried
No fix was attempted. The keeper sees only the answer and its time, and the answer is byte for byte an honest host's. That leaves three ways, and each breaks another promise.

| way | why not |
|---|---|
| deny it the other slots | It reads as any anonymous reader does. If readers needed a key, it would take one operator's. If a group's other hosts held back during a challenge, reads would stop too (P3), and k hosts of one owner would still pass from one copy |
| time the answer | Fetching a stripe costs a few round trips. Slow honest hosts take longer than that, and must keep their slots (P8) |
| make a slot slow to derive, as sealed replicas do | Deriving one would have to take longer than the grace, for each cell and on the attacker's best machine. Every repair would pay that for every cell, on a volunteer's, within 30 minutes (P4) |

*Left to try:* now and then have a group's other hosts hold back one stripe while one of them is challenged for it. That catches a cheat that acts alone, delays some reads, and does nothing against k hosts of one owner.

**The price.** At the target a host has 36,000 slots, each challenged every 20 minutes. To save 150 GB of disk it must fetch a stripe of 256 KiB for
each: 63 Mbit/s for ever, or about 16 with helpers' shares (arithmetic). So it does not pay a volunteer. An attacker gains only disk over keeping the bytes and
deleting them at a moment of its choosing, which no proof can prevent. The defence against both is to bound one owner's seats (B44, B54).

## Cost
None.

## Tests
Expected failure: `TestAHostThatWorksItsCellsOutFromOtherHostsLosesItsSeat`, in `internal/keeper`.

## Attacked
A second reader went through the three ways, and found no fix. The arithmetic is right for one cell a challenge; since B18 there are at least two, which doubles the price.

## Known issue
A hostile host can delete its slots, and answer each challenge by reading the file from the other hosts. `stat`, `status` and `verify` then count slots that
are not there, and nothing rebuilds them. It costs that host far more in traffic than it saves in disk, and a file is lost only once such hosts and
departed ones together are more than n−k of its n. A user cannot detect it, so read a proof as showing that a slot can be had, and not where it lies.
