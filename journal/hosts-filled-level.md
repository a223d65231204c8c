# Hosts filled level

- **Problem.** After churn the median host held 1.30 times the mean, and a storm waits for the fullest hosts' disks and links.
- **Options.** End a host's weight sooner; let it fall by a power; a level for each side; count standbys in several ways.
- **Choice.** The weight ends a thirty-second past the host's part, at a thousandth, and falls slowly from there. Spares count against their own host. A small side has its own level.
- **Figure.** By itself it takes about 7% off an aged swarm's heal time.

All figures are from `drill model`, one run each, and seed 1 unless they say otherwise. A storm takes from 5.0 to 5.7% of the shelves, so heal times are also given for 5%, in proportion.

## The curve
`--targets-storm --hard-disks --age 12 --keepers 1`, with the disks' costs from before [whole tiles](whole-tiles.md).

| the weight | median host, times the mean | p99 | heal time | for 5% |
|---|---|---|---|---|
| falls to 0.02 within a quarter, as before | 1.30 | 1.38 | 1.12 | 1.09 |
| falls to 0.001 within a thirty-second | 1.12, 1.13 | 1.48, 1.35 | 1.07, 1.03 | 0.99, 1.03 |
| as the 2nd, 4th or 8th power of the excess | 1.21, 1.17, 1.19 | 1.35, 1.42, 1.38 | 1.10, 1.12, 1.02 | 1.04, 0.99, 1.00 |
| **0.001, and then as the 4th power of the load** | 1.15 | 1.32 | 1.11 | 1.01 |

The last three rows cannot be told apart here. The last one won under outages, where most hosts are past their part: 1.89 shelves sent for each lost, against 2.11 with a flat 0.001, and 2.63 against 2.78 with less room.
The median stays above 1.03 because one host's loss wants 700 hosts at once, the emptier ones are soon busy, and the planner takes any idle host. A calm repair that waits for an emptier host was not built.

## Draws
The emptier hosts now have nearly all the weight, and most are newcomers. For a group at its limit of newcomers every blind draw would fail, and each repair would look through all hosts.
So a pool of over 256 hosts next draws among the older hosts, and then among the older invited ones. That is no longer exactly by weight: a newcomer that fits may be passed over after 16 tries, and never an older host for it.

## Sides and guests
With two sides, one of which has a quarter of 2,000 hosts, on quick disks (`--groups 8000 --link 14mbit --age 15`):

| | heal time | for 5% |
|---|---|---|
| as before | 0.89 | 0.76 |
| one level for both | 0.81 | 0.77 |
| a level for each: a trial with a chance of 3 shelves; as built, without and with the slow fall | 0.72; 0.76, 0.87 | 0.69; 0.71, 0.77 |

So the gain there is within the noise of single runs. A small side's level is the seats that only it may have, and not its own mean. By its own mean it would go on drawing free seats in proportion to its hosts, and bear more than it must.

Guests go by the invited hosts' level. One of their own would be a mean over keys: anyone could lower it with many small hosts, and take the honest guests' draws. The model has no guests, so that is argued and not measured.

## Standbys
A standby takes its seat back with no draw, so a host that has returned empty is not really empty. With homes' outages, 1,000 hosts and room for three times their shelves:

| a host's load is | shelves sent for each lost for good |
|---|---|
| its seats | 2.20 |
| and half, or all, of its spares, which also raise the level | 1.98, 2.01 |
| and half, or **all, of its spares, which do not** | 2.06, 1.94 |

The last is also the safest, since a host that invents spares lowers only its own weight. **Seats are not level under outages, whatever the weights:** p99 was 2.2 to 2.7 times the mean in every run.
A host wins its seats back one by one, for as long as it stays up. To refuse a full host its standby would cost a transfer.

## What a liar gains
- A boast of a link earns at most a double part, as before. Hiding its spares makes a host look like a new one.
- Each key could be 24 shelves ahead, so a machine with many keys never counted as full. That mattered less while full hosts kept more weight. A machine's load now counts as a whole too.
- A stranger's hosts on many subnets reach their part in a day or two, where it took ten. The part is no larger, and the limits on newcomers and guests are unchanged.

## Hard disks after whole tiles
The model now charges what the emulated disk counted: 4.6 seeks for a MB of a lane, 5.3 for a stand-in's and 0.24 for a write. `--disk-usable` is fitted again, to the storm test of `gather`, which gave 0.69 with 27% of a disk busy.

| a new swarm | usable 0.72 | 0.78 | 0.85 | 0.95 |
|---|---|---|---|---|
| 27% busy | 0.76 | 0.71 | 0.67 | 0.66 |
| 37% busy, the default | | 0.82 | | 0.67 |

That gives a `--disk-usable` of 0.82. [Stand-ins by queue](stand-ins-by-queue.md) left that test at 0.69, so they change nothing here.

**After 30 days of churn, 2 PB then heals in 0.82, 0.80 and 0.82 of the deadline** (seeds 1 to 3, which lost 5.3, 5.0 and 5.1%), where it took 1.21. That misses the bar of 0.78.
The median host still holds 1.15 times the mean, and other work takes 37% of each disk, where the test of `gather` has 27%.

## The forecast
Its factors are unchanged, and so are the 1.6 PB on hard disks: real machines must confirm the gain first. `plan` still counts on 86% of the links, though its arithmetic now gives 96%.
Keepers go by what hosts really hold, so where links are the limit an aged swarm now admits more nearly what a new one always did.

Fitted to the aged model, the disks' factor of 1.7 would be about 1.25. Hard disks would then carry just over 2 PB, and the links' 1.9 PB would be the limit, or about 2.0 if 92% of them can help. So a new fit alone would not admit 2.2 PB.
