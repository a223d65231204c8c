# A forecast that storms do not outlast

- **Problem.** Keepers take stores by a forecast of the heal time, and storms took up to 0.4 of the deadline longer ([B734](bugs/b734-storms-heal-later-than-the-forecast.md)).
- **Options.** One larger allowance; a larger one for links alone; more for audits; a term for probes; an allowance that falls with the link's speed.
- **Choice.** The second and third.
- **Figure.** No storm that was short of links outlasts the forecast by over 0.05, but one that was short of seeks did. `plan` admitted 1.8 PB at the target, where it said 2.1. Storms have [since become quicker](#fitted-again).

## The storms
Each had 100 hosts, a liar and a fresh seed, and lost 5% at once. Times are shares of the deadline. The new forecasts are worked out, since these runs had the old one.

| storm | heal times | old forecast | new |
|---|---|---|---|
| `--target` | 0.90, 0.84, 0.86 | 0.74 | 0.86 |
| the same with large files alone, no small fetches and no liar | 0.79 | 0.72 | 0.84 |
| `--true-weight --link 1200kbit`, where keepers take a fifth of the uploads | 1.18, 1.23, 1.16 | 0.82 | 1.19 |

The first kind sets the allowance for links: 1.62 times the floor, where it was 1.4. The last sets that for audits. Proofs there are about 3,300 bytes, but pings, probes and checks of progress
take as much again, and readers' share does not shrink. At 8,000 bytes a slot the target's audits count for 2% of its links, which is over twice what they take.

## What was not done
- A term for probes would be more exact, but needs the number of hosts, and changes nothing at the target.
- The allowance for disks stays at 1.4. To raise it too kept `plan` from admitting 2 PB on any link.

- [On real machines](latency-in-a-storm.md#the-answer) with ten times the link, the target's storm took 0.78, against a new forecast of about 0.83. With the disks capped at 150 operations a second it took 1.07.
  The forecast has no term for seeks, and admission was not lowered further on the strength of that one run.

## What it costs
At the weight of 2 PB the drill's swarm is now just full. So it refuses stores, and a storm there counts without a quarter of them.

## Fitted again
Once hosts [asked for shares as their links had room](asking-as-the-link-has-room.md), the allowance for links went to 1.47, and audits to the 4,200 bytes a slot that they were measured to take.
The first was fitted to one seed, which took 0.78. It is also about the most at which links admit 2 PB, so it was checked on fresh seeds.

| storm | forecast | heal times |
|---|---|---|
| `--target`, 5% at once. The hosts that left held 5.1 to 5.2% of the bytes | 0.78 | 0.80, 0.81, 0.82 |
| the same with large files alone and no liar | 0.76 to 0.77 | 0.73, 0.74, 0.76 |
| [small files](a-storm-of-small-files.md), on a build with one more rule | 0.90, worked out | 0.92, 0.92, **1.03** |
| msr at [the release's limit](results-of-the-first-release.md#at-the-limit-of-admission), once, on a very busy machine | 0.91 | **0.99** |

All three storms of the first row outlasted the forecast, by up to 0.04, so it has no slack. The 1.03 was one slot; the rest had healed by 0.94.
For the last row, the older codes were given back nearly their old allowance. That storm was not run again.
The drill's swarm takes stores again. [Seeks](hard-disks.md) have a term of their own, which is the limit on hard disks.
[A storm on real machines](hard-disks.md#the-second-answer) later took the allowance for links to 1.52.
