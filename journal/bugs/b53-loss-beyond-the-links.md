# B53: a loss that is larger than the links can carry is not healed in 30 minutes

Status: limit.

## How it showed
`drill storm --true-weight --random 0.2 --over 0` takes a fifth of the hosts at once. Every slot healed, the last after 6.24 deadlines; a lighter swarm took 2.79.
P4 promises 30 minutes for any loss that leaves k slots.

## Cause
A new host must receive at least as many bytes as the slot has. The code `msr`, which was then the default, moves 1.78 for each, and about 2.1 on the wire.

## What was tried
No code or planner can keep P4 at the target. 2 PB is 6 PB of slots, and 40,000 links of 100 Mbit/s carry 0.9 PB in 30 minutes. If a share *s* of the hosts
is lost, 6*s* PB must arrive over links that carry 0.9(1 − *s*).

| with | P4 cannot hold once *s* is over |
|---|---|
| one byte moved for each byte lost, which no code beats | 13% |
| `msr`'s 1.78 | 8% |
| `lanes`, today's default: about one byte, but 7.7 PB of slots | 10% |

Yet nearly every file still has k slots after a loss of 30%, and a single file can lose two thirds. So only storing less would keep the promise for every loss that it covers:
for two thirds of the hosts at once, and at 1.78, the swarm could hold 0.08 PB, a 24th of the target. Admission instead allows what heals in time after the
loss of 5% (B35). Beyond that the groups nearest to loss go first, and `status` warns of the oldest loss.

*Left to try:* come nearer to the links' limit. The test below needs under two deadlines of its links, and took four to five, with shelves that are far larger for
their links than the defaults make them.

## Why it is a limit
The table above holds for any code and any planner, since a new host must receive every byte of its slot. So P4 covers only losses that the links can carry within the deadline. No file is lost meanwhile while it keeps k slots.

## Cost
None.

## Tests
Expected failure: `TestALossThatLeavesKSlotsIsHealedWithinTheDeadlineHoweverLarge`, in `internal/keeper/tests/repair`.

## Known issue
A full swarm admits only what it could heal in 30 minutes after losing 5% of its hosts. A larger loss takes longer, since the links cannot carry it: a fifth
of the hosts at once took three to six times as long. Files that keep k slots stay readable meanwhile, and those nearest to loss are rebuilt first. To
survive larger losses in time, store less, or add hosts or faster links.
