# The default code and its shape

## The problem
The [lane code](the-lane-code.md) healed sooner than `msr` in every sound pair of [storms](the-targets-storm.md), and only it lets the target hold 2 PB. A wider shape takes less disk,
and under this code the bytes of a repair are the bytes on the lost disk. So should the default be wider than 8 of 24?

## The shapes
All but the last column are from `holdfast plan --k K --n N --helpers D`, at the target. A helper's seeks go by the number of shares, which is d for each lost slot of a file.

| shape | GB a host | proofs a second | forecast | any file lost when 20% go | seeks, against 8 of 24 |
|---|---|---|---|---|---|
| **8 of 24, d = 16** | 193 | 1,200,000 | 24m12s | 12% | 1 |
| 8 of 24, d = 18 | 191 | the same | 24m27s | 12% | 1.1 |
| 8 of 24, d = 20 | 188 | the same | 24m43s | 11% | 1.25 |
| 12 of 32, d = 24 | 179 | 1,600,000 | 23m05s | 2% | 2 |
| 16 of 40, d = 32 | 173 | 2,000,000 | 22m41s | 0.3% | 3.3 |
| 20 of 48, d = 40 | 165 | 2,400,000 | 22m | 0.05% | 5 |

Each then ran once in the [model of a storm](what-helpers-read.md#what-each-change-gained), with `-storm.k`, `-storm.n` and `-storm.d`, and the same files.
*Time* is until nine shelves in ten were made, against the first row's. The model has no keeper, no proofs and no readers.

| shape | 3.5% of helpers gone: time | sent a lost byte | read a byte sent | 15% gone: time | sent | read |
|---|---|---|---|---|---|---|
| **8 of 24, d = 16** | 1 | 1.04 | 3.0 | 1.01 | 1.06 | 4.6 |
| 8 of 24, d = 18 | 0.98 | 1.03 | 3.2 | 1.26 | 1.22 | 5.7 |
| 8 of 24, d = 20 | 1.04 | 1.06 | 3.5 | 1.64 | 1.57 | 6.3 |
| 12 of 32, d = 24 | 0.89 | 1.04 | 3.7 | 1.05 | 1.18 | 7.3 |
| 16 of 40, d = 32 | 0.85 | 1.06 | 4.6 | 1.40 | 1.51 | 12.6 |
| 20 of 48, d = 40 | 0.79 | 1.06 | 5.3 | 1.69 | 1.91 | 21.1 |

Every shape has at most seven stand-ins. A wider one needs more of them, pays more for each, and falls to the patch sooner.

On real processes, in `drill storm --target --hosts 48 --random 0.042 --over 0 --restores 1 --calm 0.2 --seed 1`, one run each:

| shape | heal | wire bytes a lost byte | read a byte sent |
|---|---|---|---|
| 8 of 24 | 0.68 | 1.24 | 3.7 |
| 12 of 32 | 0.84 | 1.37 | 5.0 |

The drill weighs files by n/k, so the second swarm held an eighth more of them. For equal files its time would be 0.75. With only 48 hosts, a group of 32 also leaves few to rebuild on.

## The choice
The lane code at 8 of 24, with 16 helpers. It was the quickest in a large storm and on real processes, reads least, and keeps the smallest network at 24 hosts.
12 of 32 is the one to choose for the odds of loss, at a third more keepers.

## What the default costs
- 28% more disk and upload than `msr`.
- A host takes 265 µs to read and check a reader's batch of eight stripes, where `msr` takes 112 (`BenchmarkServe` in `format/slot`).
- A seed of `drill promises --hosts 32 --k 4 --n 12` took 308 CPU-seconds, for 287.
- [More of a host's memory](a-hosts-memory.md#under-the-lane-code).

The simulator draws each seed's code for itself, so its time has not changed. A sixth of its seeds change their code, as do the odd seeds of `drill promises`.
