# Admitting host by host

- **Problem.** The forecast had been fitted to storms among hosts that were all alike, with small shelves whose heads were cached. Nothing had tested it on any other.
- **Options.** Leave it; reckon each host by itself; also charge stand-ins' reading; also count on fewer spare helpers.
- **Choice.** The second and the last.
- **Figure.** Storms that keepers had allowed for took up to 1.18 deadlines ([B5320](bugs/b5320-unequal-hosts-outlasted-the-forecast.md)). At the new limit two fresh ones took 0.86 and 0.87.
  The target held 1.90 PB. It now holds 1.87 on equal links, but 1.59 where they run from half the middle one to twice, as `plan` assumes.

Times are shares of the deadline, and PB are for 40,000 hosts. **No whole swarm of real hosts, and no real hard disk, was timed.**

## Large shelves and short prefetches: no change
A real host on [the emulated disk](test-beds-for-healing.md), with six shelves of 512 MiB, and a cold cache before each step. Each ran once: `go test ./internal/host -run '^$' -bench HardDisk`.

| ms of the disk | the forecast charges | measured | with `-harddisk.prefetch 131072` |
|---|---|---|---|
| a second's proofs at 2 PB: calm; while helping | 309 | 223; 182 | 222; 185 |
| a MB sent: of a lane; by a stand-in | | 41; 141 | 41; 143 |
| the same, if an eighth are stand-ins | 71 | 54 | 53 |
| a MB written | 6.7 | 7.8 | 7.7 |

The cap makes up to five times the requests, but they follow each other, and take no more seeks. The test splits the advice, as the kernel would leave it. This disk charges nothing for a request, and a USB 2 disk does.
Such a disk also reads only about 35 MB a second, which its host must say with `--disk-speed`.

## Unequal hosts: the real `gather`, on modelled disks and fake time
`go test ./internal/gather -v -timeout 60m -run UsefulBytes/16 -storm.target -storm.hosts 80 -storm.shelves 6 -storm.busy 0.1 -storm.proofs P`, where P is 0.135 for each PB, with `-storm.seats` and `-storm.links` as below.
Each ran once, for 8 to 17 minutes in 9 GB. The bed rebuilds only 0.5 GB a host, so the heal time is worked out: two minutes to notice, and a host's part of the loss at the rate until nine shelves in ten were made.
That leaves out the last shelves, which take up to a minute more. Among like hosts it gives 7.1 MB a second, and real machines gave 7.7 in mid-storm.

| seats | links | PB | MB/s | heal time | old forecast | by host | and stand-ins | **and spares** |
|---|---|---|---|---|---|---|---|---|
| alike | alike | 1.96 | 7.07 | 0.85 | 0.84 | 0.84 | 0.84 | 0.84 |
| 4,1,1,1,1: a fifth have 2.5 times the mean | alike | 1.40 | 3.56 | **1.18** | 0.85 | 1.27 | 1.27 | 1.58 |
| the same | alike | 1.12 | 3.94 | 0.87 | 0.64 | 0.84 | 0.84 | 1.04 |
| homes: 3,15,35,55,72,92,120,155,195,260 | alike | 1.20 | 4.51 | 0.82 | 0.77 | 0.85 | 0.90 | 0.95 |
| levelled: 10,35,70,100,112,120,127,133,142,160 | alike | 1.64 | 6.02 | 0.83 | 0.84 | 0.87 | 0.90 | 0.89 |
| as the links | 57,76,100,132,174 | 1.83 | 5.62 | **0.99** | 0.85 | 0.96 | 0.99 | 1.00 |
| 33,57,100,174,200 | 33,57,100,174,303 | 1.30 | 5.18 | 0.77 | 0.69 | 0.81 | 0.81 | 0.83 |
| alike | the same | 1.45 | 4.32 | **1.01** | 0.85 | 0.85 | 0.95 | 0.96 |
| the same, with `-storm.seeks 0` | | 1.45 | 4.25 | **1.03** | 0.85 | 0.85 | 0.85 | 0.96 |
| *run after the choice, at its limit:* alike | 1,3 | 1.52 | 5.37 | 0.86 | 0.68 | | | 0.85 |
| *likewise:* 60,100,100,100,100,170 | 50,100,100,100,100,300 | 1.58 | 5.54 | 0.87 | 0.67 | | | 0.85 |

## The model
`drill model --targets-storm --hard-disks --keepers 1 --hosts 1000 --shelf-size 541MB --files 101`, with 7,425 groups and 290 GB of space for each PB, before [levelling](levelling-the-seats.md).
[A patch](unmerged/uneven-seats-in-the-model.patch) sets the seats, and makes standbys useless in a storm. Heal times are scaled to a loss of 5%. Each figure is one storm.

| | PB | heal time | old forecast | by host | **and spares** |
|---|---|---|---|---|---|
| alike | 1.9 | 0.81 | 0.86 | 0.86 | 0.86 |
| a fifth have 2.5 times the mean | 1.4 | **1.12** | 0.79 | 1.26 | 1.52 |
| `--spread 1` | 1.85 | 1.00 | 0.89 | 1.02 | 1.03 |
| `--spread 3` | 1.5 | 1.46 | 0.94 | 1.22 | 1.22 |
| `--age 15` | 1.85 | 0.98, 1.05, 1.15 | 1.05, 1.11, 1.17 | 1.11, 1.18, 1.25 | 1.14, 1.22, 1.31 |
| that, with `--spread 1` | 1.85 | 1.29, 1.47, 1.52 | 1.10, 1.16, 1.24 | 1.33, 1.42, 1.53 | 1.43, 1.55, 1.68 |
| that, with `--spread 3` | 1.5 | 1.64, 1.73 | 1.09, 1.16 | 1.59, 1.68 | 1.66, 1.75 |
| `--age 7 --outages home --sides 2`, with no standby | 1.15 | 0.73, 0.78, 0.94, 0.94 | 0.77, 0.79, 0.84, 0.86 | 0.82, 0.86, 0.91, 0.95 | 0.89, 0.94, 0.99, 1.04 |
| the same, by another seed | 1.15 | 0.88, 0.91 | 0.79, 0.83 | 0.86, 0.91 | 0.93, 0.99 |

Two storms are left out: one took a region that the last had emptied, and in one a run moved only half of what was lost. The last column was worked out with 0.69 of the spares, where two thirds were built.
**`--spread 3` still outlasts its forecast when young.** It took 1.29 for 4.4% of the seats, and 99 shelves in 100 took 1.03. We think that the rest are whole shelves on the slowest links, and did not trace it.

## The rule
A host proves its own seats first, and then helps as fast as the slower of its link and its disk. Rebuilders can pass over a slow helper only as far as they have spare ones.
The sums over all hosts still apply, for sides, guests and downloads, so no forecast is kinder than it was. Keepers, `bytes_admissible` and `plan` call the same function. Standbys get no credit.

Hosts that are alike to within a quarter are summed, since every store asks for a forecast. For 40,000 unlike hosts that moves it by under 1%.

## At the new limit
These are the model's, with levelling as of 4d7de4ed. [The manual](../docs/performance.md#by-the-model) has the flags.

| | seeds | per cent of the shelves moved | heal time | forecast | PB admitted |
|---|---|---|---|---|---|
| equal links, 1.71 PB | 41 to 43 | 5.0, 5.3, 5.0 | 0.72, 0.72, 0.72 | 0.82, 0.83, 0.82 | 1.75 each |
| `--spread 1`, 1.46 PB | 41 to 43 | 5.3, 5.0, 4.7 | 0.74, 0.74, 0.72 | 0.83, 0.83, 0.84 | 1.48 each |
| homes, 1.46 PB | 31 to 33 | 6.1, 5.8, 6.4 | 0.42, 0.36, 0.36 | 0.80, 0.78, 0.79 | 1.52, 1.55, 1.53 |
| that, with `TRIAL_NO_STANDBY=1` | 34 | 5.2 | 0.64 | 0.78 | 1.55 |
| likewise, 1.53 PB | 35 to 37 | 5.4, 6.1, 5.6 | 0.67, 0.76, 0.72 | 0.81, 0.87, 0.85 | 1.58, 1.50, 1.53 |

With no storm, seeds 51 to 53 sent 1.93, 2.10 and 2.23 shelves for each one lost. Hosts uploaded 928, 917 and 970 GB a month, and their p99 was 1,392, 1,370 and 1,482.
Before levelling, and above the limit, the first two rows took 0.80, 0.86 and 0.86 at 1.81 PB, and 0.92, 0.84 and 0.82 at 1.60.
With an earlier draft of levelling, 1,000 homes with no standby took 0.72 and 0.86 at 1.41 PB. 4,000 with their standbys and shelves of 2 GB took 0.93, though 99 shelves in 100 took 0.40, which was not traced.

## `plan` under outages
It dealt the seats that standbys take back as if nothing levelled them. It now takes three quarters of that unevenness away, which is fitted to the model: for 1,000 homes on equal links it gives 1.51 PB, and the model's keepers 1.52 to 1.55.

## Wrong guesses
- That uncached heads or short prefetches would break the forecast.
- That links and disks could be reckoned apart. Hosts are filled by their links, so a quick link has a disk full of proofs behind it, and a slow link an idle disk.
- That the storm among like seats and unequal links waited for stand-ins' reading. [A term for that](unmerged/stand-ins-in-the-forecast.patch) fitted well, and was committed. The same storm with no disks then took as long.

## What to distrust
- Two thirds is fitted to that one storm, which still outlasts it by 0.05 to 0.07. It makes the forecast up to a third too gloomy where a few hosts have most seats.
- The beds have no TCP and no keeper, and have been 0.1 to 0.2 too hopeful. A storm at the limit has 0.15 to spare.
- `plan` knows of no slow hosts, and gives up to a twelfth more than keepers admit in the model, where one host in twenty has a fifth of its link.
- Sixty real machines, a fifth of them with 2.5 times the seats, would show how much the forecast may be eased. The choice did not depend on that, so they were not run.

## A second reading
A second model checked the changed tests. `young_test.go` has a new premise: the young swarm's hosts are unequal, as the aged one's are. With the old one it fails, by 35m18s against 30m.
`age_test.go` had left the new term out of every row. It now does so only in the one that the term moves by 30%, since its references are the old keepers' forecasts. That model also found [B5452](bugs/b5452-one-tiny-disk-stopped-all-stores.md).
