# Test beds for healing on hard disks

## The problem
When 5% of the hosts vanish at once, 2 PB heals in 1.08 of the deadline on hard disks ([measured on sixty machines](hard-disks.md)). The links' floor is 0.55.
Nothing on one machine showed that figure. The drills' disks are quick and their swarms are new, and the model had no disks. So no change could be timed by itself.

No one bed does it all: at the true rates, sixty hosts need 770 GB. So there are several, and [docs/testing.md](../docs/testing.md#benchmarks) has their commands.
All take their disk from package `harddisk`: one arm, 150 seeks and 150 MB a second. No real hard disk was used.

| a change to | time it on |
|---|---|
| batches, look-ahead, the choice of stand-ins | the storm test of `gather` |
| how a host reads and writes | the emulated disk; then give its counts to the other two |
| placement | `drill model --age`, then `drill storm --aged` |
| what readers pay | `drill storm --readers` |

## The real `gather`, on fake time
Forty hosts rebuild eight shelves each, of three files of 160 MiB. A disk charges a seek for each `-storm.long` bytes, then 1,000 KiB, and for bytes and writes. Other work takes 27% of it, in bursts of half a second.
The heal time is the run's multiple of its links' floor, times 0.55.

| | heal time | memory a host | read for each byte sent | disks busy |
|---|---|---|---|---|
| today | 1.06 | 16 MiB | 3.31 | 0.65 |

The trial that it comes from gave 1.07. It is not seeded, so runs differ. Memory is the most that the live heap grew by, divided by the hosts, with the replies on their way. It is no host's peak.
The host's own code is not in it: a longer read is `-storm.long`, and the number of rebuilds at once is `-storm.atonce`.

## A real host on an emulated disk
ext4 lies on a loop device, on a file that is served through FUSE. The host has 12 shelves of the target's size and mix, and works on two at once.

| | seeks | ms | in the trial |
|---|---|---|---|
| a lane, for each MB sent | 4.72 | 41.4 | 4.8 and 42 |
| a stand-in's share, likewise | 19.44 | 236.7 | 19.7 and 238 |
| a rebuild's writes, for each MB | 0.20 | 8.0 | 0.2 and 8 |
| proofs, for each second | 29.2 | 223 | 29 |
| proofs while helping | 22.5 | 191 | 22 |

The requests are shaped by `-harddisk.run` and `-harddisk.batch`, which must be kept like `gather`'s by hand.

Limits by cgroup were rejected: they let a burst through and then stall, and charge a long read as many seeks.
The server and the host are two processes, each with its own mount namespace. In one, a SIGKILL could leave the kernel waiting for the dead server to take ext4's last writes.
Each was killed in turn, and no mount or loop device was left. `drill storm` does not use these disks, as its links are fifty times slower than the target's and would never fill one.

## The model
A disk is a third fluid beside the two directions of a link. It is charged the emulated disk's counts, and stand-ins give only what the lanes lack. Other work takes 37%.
A fluid has no batches that wait for their slowest helper, so one number is fitted: `--disk-usable`, the share of the remaining time that repair fills.
**A change to batches moves that number, and the model cannot say by how much.** Fit it again to the storm test of `gather`.

| 2,000 hosts, seed 1 | heal time | median host, times the mean |
|---|---|---|
| new, quick disks | 0.67 | 1.06 |
| new, hard disks, usable 0.70 | 1.04 | 1.06 |
| new, usable 0.67 | 1.10 | 1.06 |
| aged 30 days, usable 0.67 | 1.23 | 1.28 |
| **new, usable 0.68, the default** | **1.08** | 1.06 |
| **aged 30 days, usable 0.68** | **1.21** | 1.29 |

The aged figure was not fitted. A separate model of single requests gave 1.24, from 1.14 when new, so both add about a tenth. The median is not 1.24 of the mean, probably because slow hosts hold less and lower the mean.

## An aged swarm of processes
Real turnover would take a grace for each of some hundred hosts. So `--aged` asks the model, with the real planner, what hosts hold after a month.
During the fill each host offers space in that proportion, and for the storm it has its usual space again. No host is a newcomer in the keepers' eyes.

A wrong guess: that a small model would do. With 400 hosts of 696 shelves the median was 0.91 of the mean, and p90 2.07. We take the cause to be that one host's loss keeps all others busy,
so that weights decide little. A fill in those proportions stalled for want of hosts with room. With 1,000 hosts of 96 shelves the median is 1.24.

| in times the mean | p10 | p25 | p50 | p75 | p90 |
|---|---|---|---|---|---|
| the model | 0.28 | 0.75 | 1.24 | 1.28 | 1.33 |
| 60 processes, `--target --aged --weight 3` | 0.27 | 0.79 | 1.22 | 1.28 | 1.31 |
| 60 processes, new, in the run below | 0.80 | 0.92 | 1.01 | 1.10 | 1.20 |

That aged swarm healed every slot of a loss of 5%, but shared three cores with a compiler, so its time means nothing. The full weight has not been run.

## The readers' storm
An earlier storm with such files had a fetch p99 of 2.5 times calm, and its last slot took 0.84 of the deadline where the median took 0.3. Its other terms were not kept, so the deadline, the weight and the six reboots are our choice.
One run of `drill storm --readers --weight 1.5 --calm 0.5 --seed 1`, which is half the weight, kept three cores 69% busy:

| | |
|---|---|
| fetch p99 | 3,716 ms, or 13.4 times calm; the median was 5.9 times calm |
| heal time | 0.66 of the deadline; the median slot took 0.27 |
| helpers that did not reboot | sent 1.93 bytes for each that was lost, and read 7.3 for each of those |
| uploads | 0.55 unused |
| peak host memory | 147 MiB |

So it shows both faults, and readers fare far worse than they did then. We did not find out why, or how much the busy cores added. About half of the shares were not needed, which is where to look first.
The calm had 186 fetches, too few to count, so it now lasts 0.7 of a deadline.
