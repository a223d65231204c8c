# B1713: an honest host can be replaced while a very large loss is repaired

Status: open. Effect: repair.

## How it showed
Seen by a model that measured storms, in one run of three in which a fifth of the hosts went at once: seed 365904384. One honest host lost its seats for 11 slots (P6). No log was kept.
The simulator shows it too: `drill storm --sim --target --hosts 50 --weight 3 --random 0.25 --over 0 --calm 0.1 --seed 2` took 185 slots from two hosts. Both were slow, and had not been told their speed.

## Cause
By the trace, such a host's pings, proofs and joins all run out of time, as they would on a link that its readers have filled. Its proofs are then overdue, and it is declared gone: three times in that storm.

The simulator's case says little of real hosts. A trace of the hosts' link samples there showed byte counts of zero, since those come from the kernel. So no simulated host can find that its link is slower than it was told.
The same storm on real processes, with `--weight 2.4`, robbed nobody (one run).

## What was tried
In a storm, keepers declared no host gone that had answered late within three graces, and gave every excused proof twice as long. That seed still took 172 slots, and seed 1 took 102, so it was not kept.
No excuse with an end is likely to do. The host must keep room on its link for those calls.
We also had a host take a sample of its delay that runs out of time for a long queue. The simulated storm was the same in every figure, for the reason above. With no case to judge it by, it was not kept.

## Tests
Expected failure: `TestASlowHostWhoseLinkRebuildsHaveFilledKeepsItsSeat` in `internal/keeper/tests/repair`.

## Known issue
While a loss of far over 5% of the hosts is repaired, a slow, sound host that the repairs overload can have shelves moved. No file is at risk from that.
