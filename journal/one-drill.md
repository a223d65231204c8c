# One record and one checker for every drill

- **Problem.** The promise drill, the storm and the storm on many machines each had their own requests, record, lying host and checker.
- **Options.** Time storms by the promise drill's sweeps of the disks; or keep the storm's own measure, and move it onto the shared record.
- **Choice.** The second. The figures mean what they did, and the same storm now runs on processes, in the simulator and on machines.
- **Figure.** It saved 344 lines, not the thousands that we hoped for.

## The problem
A review counted four traffic generators, two calculations of heal time, three pollers of the swarm's state and three ways to start a liar.
The two storms had already drifted: only one of them counted a slot that healed onto a host which then left. The next work on healing
depends on the storm, and would have had to change both.

## The options
| option | what came of it |
|---|---|
| time a storm by the disks, as `repaired` does | Not tried. Heal time ends at a passed proof, which no disk shows. The sweeps check every changed shelf five times a second, on the cores that are being timed. And they know the disk's format, so no older `holdfast` could be timed |
| one watcher that speaks the keepers' protocol | Not tried, for that last reason |
| one watcher that runs `stat` | Not tried. On many machines the drill does not know who is gone, so it would have to stat every group at every poll |
| **one record and one checker; each test bed polls in its own way** | `verdict.JudgeStorm` gives every figure from the record. Requests, the gateway's client, the timeline and the liar exist once |

So there are still two mixes of traffic, one to find bugs and one to be timed, and two clocks for a lost slot, one by the disks and one by
`stat`. Each pair writes and reads the same record.

A storm on one machine needs to know, as it goes, what is still lost. It feeds the checker's own `Losses` for that, and records each answer
that changes them. The figures come from reading that record back. It is 2.7 MB for the light storm.

## Is it the same storm?
The old and the new calculation gave the same heal times, slots and bytes for a real storm's record. They gave those, and the same honest
hosts that had lost shelves, for 20,000 random histories.

The light storm, with the same `holdfast`, on four cores of a machine whose other cores were busy. A seed picks the same files, slow hosts,
victims and liar, but the product's own draws differ from run to run. The simulator ran a `holdfast` that was some commits later.

| | | before | after | simulator |
|---|---|---|---|---|
| seed 1, `--liar` | heal time, s | 15.0, 10.3 | 11.9, 16.4 | 10.2 |
| | median heal, s | 8.9, 7.4 | 8.5, 9.2 | 7.9 |
| | wire bytes a lost byte | 3.36, 3.40 | 3.25, 3.43 | 3.10 |
| seed 2, `--liar` | heal time, s | 10.9, 12.2 | 10.8, 9.5 | 9.4 |
| | median heal, s | 8.8, 7.2 | 9.9, 8.4 | 6.5 |
| | wire bytes a lost byte | 3.77, 3.46 | 3.79, 3.78 | 3.42 |
| seed 3, 5% at once | heal time, s | 8.4 | 8.3 | 8.7 |
| | median heal, s | 7.6 | 7.9 | 6.6 |
| | wire bytes a lost byte | 2.39 | 2.49 | 2.17 |

The medians are 0.8 s longer on average, and two runs of one program differ by up to 1.6 s. Five runs cannot tell whether that is chance.
The old and the new pieces for many machines watched one swarm of 30 hosts together, and both gave a heal time of 8.0 s. The new drill also
timed `9f3c643`.

In the simulator the light storm takes about a minute of one core and 2.4 GB, and one seed gave the same output twice. It is no guide to
hosts that must find their own limits: with `--unconfigured`, three keepers and a round trip of 60 ms it gave 6.74 wire bytes a lost byte
and took shelves from two honest, slow hosts. On processes the same storm gave 2.56, and no honest host lost a shelf.

## What the comparison found
With that round trip and three keepers, old and new both gave a heal time of about 1.6 deadlines. The drill was the cause. `holdfast stat`
asks about one file at a time, each answer took a round trip, and so one poll lasted 24 s. With 16 commands at once, the same storm gives
0.60.

## Faults on processes
Of the 33 kinds of fault that only the simulator had, 29 now run on processes, and each passed there in one or two runs of 32 hosts. Most
needed only to be allowed. A second copy of the keepers is their folders with other addresses, cut off from the originals. A full catalog is
etcd's own alarm. They run only when named, because one run of the usual draw has every kind, and would be left with no honest host. The
other four need a disk that fails on demand, or a week.

## Wrong guesses
- That the merge would take the drill from 17,800 lines to about 10,000. The two storms were 2,500 lines without their tests, and most of
  that was not a copy of anything. The storm in the simulator and the faults on processes then added more than the merge had saved.
- That the merged liar lied more: 34 and 35 wrong replies, against 7 and 7. Later runs gave 8 and 6, against 7 and 21.
