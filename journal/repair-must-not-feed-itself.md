# Repair must not feed itself

- **Problem.** Under homes' outages on full links, 10, 24 and 31 honest hosts of 60 were dismissed for a day in three runs of three, and losses grew 9 to 12 deadlines old.
- **Options.** Count episodes in place of reads; pause dismissals; excuse a link that our own orders have filled; keep the keepers' own tests off such a link.
- **Choice.** All four. To move a host's seats and to shut it out for a day are now separate penalties.
- **Figure.** See [the runs](#the-runs).

## How we knew
A study ran 60 hosts on 1.5 Mbit/s with a deadline of 40 s, for 15 scaled hours. That case is now `drill storm --outages home`, with one more host that starves its readers from the eleventh hour.
It differs from the study's script in that fetches follow Zipf's law, a host that departs leaves its place in the schedule to its successor, and files are checked on the disks and not read back.
With `--sim` it takes about 12 minutes of one core, and seed 4 collapses on the old code. We then logged each lane of each link in the simulator, and each test read. That showed four loops.

1. **Test reads ordered test reads** ([B2843](bugs/b2843-test-reads-kept-slow-links-full.md)). In the calm, uplinks were 84 to 93% busy, and 60 points of that were long reads. A routine read that is late has the keeper read again, and 276 were late in two minutes.
   Reads go ahead of repair on a link, so in the first seconds of a loss repair had about a quarter of it.
2. **Failed moves ordered tests of the links** ([B2842](bugs/b2842-keepers-gave-up-their-work-on-full-links.md)). Those ran out of time, and two keepers gave up their work together. The third had to have every shelf of their hosts proved anew, and proofs rose from 6% of the uplinks to 31%.
3. **One stall was many offences** ([B2840](bugs/b2840-one-stall-dismissed-a-host.md)): six within a millisecond, in one trace.
4. **Only a keeper's own storm excused a full queue** ([B2841](bugs/b2841-a-host-was-blamed-for-our-own-repairs.md)). This one is from reading the code. No trace shows that it decided a verdict.

## Offences
| option | what became of it |
|---|---|
| Three episodes, and nothing else changed | Not built. A starver's seats would move a grace later, and it has little time to spare |
| Two episodes dismiss | Not built. Two stalls in an hour would still cost an honest host a day |
| Go on reading a starver's old shelves after their seats have moved, for a third episode | Not built. Keepers stop watching a host that is gone and has no seat |
| A *suspension* moves the seats when a dismissal used to, and shuts the host out for an hour | Built. In all three runs the starver came back after its hour, was given new files, and starved their readers too |
| The same, and the host is the last choice for the rest of the day | Chosen |

A host that is suspended is still read from. If it serves, it keeps the seats that have not moved, but since [B3020](bugs/b3020-a-suspended-host-can-keep-its-seats.md) only if repairs had filled its link. If it fails a third time, or is suspended again that day, it is dismissed.
Wrong bytes count each time, as before.

**The pause** is worked out from the hosts' records: it holds while two or more hosts, which held 5% of the bytes, are gone and under either penalty. So it ends when those do, a restart changes nothing, and keys that hold nothing do not count.
It turns a dismissal into a suspension, and nothing else.

**A full link** is one whose host is a source for at least four rebuilds, and for half as many as a rebuild has helpers. Only signed orders count, which other hosts show and whose seats are still to be filled.
Our first guess was that any storm should spare a host its dismissal. But in a small network a starver's own suspension is a storm, and it was never dismissed.
A league can keep its orders open to make a member look loaded. That member is still suspended if it fails readers, and the seats' clocks end those orders.

The promise P224 was reworded.
- **Old:** A host that fails three test reads, each within an hour of the last, loses its shelves. It can join again after a day.
- **New:** A host that fails test reads of three shelves, each within an hour of the last and over more than five minutes in all, has all its shelves moved. It can join again after an hour. That is a day if it has failed on three occasions, or had its shelves moved twice in a day, unless repairs had filled its link or dismissals are paused.

## The runs
Each ran once, on five cores that were shared with other runs and tests. Losses are in deadlines. The oldest loss is as `status` dates it, and the slowest cover is the drill's own time from an outage until the host had no seat or was back.

| code | bed, seed | honest hosts dismissed | oldest loss | slowest cover | a keeper rested | starver given up; without seats |
|---|---|---|---|---|---|---|
| old | simulator, 1 | 1 | 2.07 | 1.70 | 5% of the time | it had been dismissed while honest |
| old | simulator, 4, stopped after hour 13 | 12 | 6.29 | | 97% of hour 13 | |
| new, with test reads as they were | simulator, 4 | 0 | 1.92 | 1.47 | never | 0.68; 1.74 |
| new | simulator, 4 | 0 | 1.22 | 1.25 | never | 0.71; 1.23 |
| new | processes, 284001 | 0 | 1.30 | 1.01 | never | 0.69; 1.41 |
| new | simulator, 284002 | 0 | 1.13 | 0.70 | never | 0.66; 1.13 |
| new | simulator, 284004 | 0 | 1.45 | 1.12 | never | 0.73; 1.61 |
| new, `--scaled` | simulator, 284003 | 0 | 1.07 | 0.71 | never | 1.62; 2.23 |

With the new code no honest host was banned or given up while it ran, no fetch failed, and every file ended with 24 slots. In each of those runs the oldest loss came while the starver's seats were moving. To find it takes two checks.
Before the last choice was added, seeds 1, 11 and 4 had no dismissal either, and oldest losses of 1.48, 1.44 and 1.73. The last came as the starver was suspended again, in the hour after five outages, and that run was stopped there.

So the changes to offences and to the keepers' tests stop the collapse without the smaller test reads, which then took the oldest loss from 1.92 to 1.22. The others were not measured apart.

**One bar is missed.** With `--scaled` the limit is one deadline, and the starver's loss reached 1.07. Routine reads are then rarer than the whole run, so only complaints can find it, and its seats were useless for longer than `status` could know.
A first scaled run also stretched the period of proofs, and showed 3.44, since a loss is dated from its last proof. That period is now left alone.

Seed 284004 was started twice in one folder by mistake, on neighbouring commits. The first to end had 1.42 and no dismissal, but read the other's unfinished record and found no slots. The table has the second, whose record shows 24 slots for all 420 files.

## What is left
- **Rival rebuilds.** On the old code one seat was rebuilt by ten hosts at once. Nothing in the planner was changed, but with quicker links shelves dropped for each one moved fell from 1.73 to 1.20 on seed 1.
- **Complaints pile up checks.** A starver failed 15 checks within three seconds, so about as many were open at once. An honest host that stalls would have as many.
- **Stores stop near the end** of some runs, on the old code and the new. We did not trace that. Hosts keep a day's trash, which is [B490](bugs/b490-outages-of-over-a-grace-fill-the-hosts-with-trash.md).
- **The scheduling of a host's link** was not changed. Once the test reads had shrunk, its shares were enough.
- `drill model` and the simulator's seeds do not use the mix of outages yet. It is in `internal/drill/outages`.
