# Scale up to the first release

This is the record of the runs at scale before release 0f04413. [Performance](../docs/performance.md) has the figures that stand now.

The target is 40,000 hosts on 100 Mbit/s, holding 2 PB in 60 million files: a million groups, and 24 million shelves.
All that was measured for this page is from before f0f747d, and has not been measured since. [The record of results](results-of-the-first-release.md) names the builds.

## Sizing a network
`holdfast plan` needs no network. With no flags it works out the target:

```console
$ holdfast plan
files                60,000,000 in 923,077 groups, msr 8-of-24 d=16
a host holds         150.8 GB
its traffic a month  1.1 TB up and 804.5 GB down, besides readers'
keepers              46, each taking in 1 Gbit/s of proofs (1,200,000 a second in all)
links                86% can help in a storm, once the first hosts have been replaced
heal time            32m51s, when 5% of the hosts leave at once
too much             over 85% of the deadline of 30m, so stores are refused from 1.5 PB on; add hosts, or faster links or disks
any loss in a year   1 in 2e+09, from churn and 12 storms

GONE AT ONCE  ANY FILE IS LOST  A GIVEN FILE IS LOST
5%            1 in 6e+10        1 in 6e+16
10%           1 in 644,108      1 in 6e+11
15%           1 in 939          1 in 9e+08
20%           9%                1 in 1e+07
30%           certain           1 in 22,917
40%           certain           1 in 454
```

**So 2 PB needs links of 135 Mbit/s, or 53,000 hosts.** Stores are admitted while a sudden loss would heal in 0.85 of the deadline.
That is the forecast. Storms at that limit have since taken about a fifth longer ([B734](bugs/b734-storms-heal-later-than-the-forecast.md)).

The heal time and the room come from the very function by which keepers admit stores. They are for a swarm that has aged:
newcomers hold little, so their links help little. A young swarm admits up to a quarter more, and should not be given it. `--churn` sets only how
soon a swarm is old. From 4,000 hosts up, `plan` is within 5% of the keepers' forecast in the simulator. Smaller swarms age worse, and there it has been
[from a tenth too hopeful to a quarter too gloomy](admitting-stores.md#planning-for-an-aged-swarm). `--link` is the mean: with the simulator's slow hosts that is 96mbit, and the room 1.4 PB.

A keeper is allowed 27,000 proofs a second, and one is spare. The odds
take hosts to fail independently, and every lost slot to stay lost for a whole deadline. Hosts that fail together, through
one owner or one bug, are the greater risk, and the table of sudden losses is the guide to that.

## The counts, measured
`drill scale` has a benchmark for each count. They were run on two machines, with everything in the page cache. One is a Xeon with
32 cores, of which a run had 3 to 6, under a load of 20 to 150 from other work. The other is a virtual machine with 8 cores and nothing else to do,
which took 1.5 to 2 times as much CPU for the same work. **Two bars are met on the first and missed on the second, and that for `keepers` is missed.** Where there is a
range, it is of three runs.

| command | figure | bar | Xeon | slower machine |
|---|---|---|---|---|
| `proofs` | proofs checked per keeper CPU-second | 100,000 | 107,500 to 107,700 | **66,500 to 70,000** |
| `keepers` | proofs a second, of 8 saturated keepers against one | 7 times | **5.5** to 7.4, in four runs | |
| `catalog` | most anonymous memory, as a member of etcd | 3 GiB | 2.4 GiB | 1.9 GiB |
| | the same in a storm of 2,000 hosts (and just before it) | 3 GiB | 2.2 GiB (1.6) | |
| | look-ups per CPU-second, 256 to a call (and one) | 30,000 | 32,700 (9,700) | **15,500** (5,800) |
| | finds files after a kill (and has a session) | 60 s | 11 s (29 s) | 37 s (37 s) |
| | finds files, from an empty index (and its CPU) | 15 min | 3 min 3 s (333 s) | 2 min 19 s (470 s) |
| `storm` | moves planned and committed a second, of 1.2 million | 2,000 | 8,500 | 12,300 |
| | the same per CPU-second, three members included | | 2,550 | 2,200 |
| | a member's disk afterwards, with its log, and nothing compacted yet | 8 GiB | 0.9 GiB | 1.0 GiB |
| `host` | anonymous memory while idle (and while a new keeper has every shelf proved) | 20 MiB | 14.8 (16.6) and **20.5** (20.7) MiB | |
| | CPU | 1% | 0.22% | 0.70% |
| | listening after | 1 s | 0.02 s | |

**Proofs.** 48 host processes hold shelves of 60 files of 1 MiB, and a keeper checks 18,000 proofs a second, about half its share at the
target. Hashing is a third of the cost. The target's files of 33 MB have a second cell and longer paths, which add about 2 µs to the 9,
so **expect 90,000 there**. A host makes 20,000 proofs per CPU-second, and needs 30 a second. These figures are from before
every proof had [two cells of the body](bugs/b18-small-damage-goes-unseen.md), which made one about half as dear again.

**Keepers.** One keeper with 72 hosts, then eight with 576, all asked for more than they can check. Eight whole cores would need
fifty of hosts, so each keeper is held to 7% of one, and a run fails unless all of them used that up. The deadline is a minute, so a session
is 3 s, and a run also fails if the load costs a keeper its session, or if they do not settle after all have been paused until they lapsed. None of
the last six runs did, with etcd in one of the overloaded keepers (the default), in three (`--members 3`), or in the drill at a share of 4%. It does fail at 3%, and at 5% with three members.
**The bar is met in only two runs of four,** and those are helped by the lone keeper's carrying etcd. One of eight checks 97,000 to 109,000 proofs in a CPU-second, and a lone one 109,000 to
144,000. The difference is the work that grows with the swarm, and the drill's own signals ([the journal](what-a-proof-costs-a-keeper.md#what-a-keeper-cannot-shed)).

**The catalog.** A real keeper is given 40,000 hosts and 60 million files in a million groups. Its index takes 7.1 GiB of disk, and
it rests at 9 to 17% of a core. Look-ups are of files drawn evenly from all, and each answer's place and hosts are checked
([more](finding-a-file.md)). If all 3,000 operators restored at 100 Mbit/s they would make 1,100 a second.

The drill is a second keeper, which owns the hosts and supplies the packing lists. So the memory leaves out a keeper's own 1,250 hosts and the 28,000
records of a week's leavers. In the storm, the keeper queues the needs of half the groups, where one of 32 would have a sixteenth as many. It
is asked for its status throughout, and commits and follows all 1.2 million moves. But the drill makes them, so that leaves out its own moves under way,
each with a connection. (That was a later run, on the same cores as other work. It made 28,800 look-ups a CPU-second, under the bar.) The time from an empty index leaves out copying etcd, and a million calls to hosts, most of them with a
handshake. Challenges and moves do not wait for that: they fetch the lists that they need.

**The storm** runs the real planner, catalog and etcd inside the drill, with rebuilds that take no time. It is one keeper's
catalog, where 32 would each follow every write, and it leaves out the keeper's calls to hosts.

**The host** holds 36,000 slots of 64 KiB on 600 shelves, and answers a keeper at the default period. It uses two threads unless `GOMAXPROCS`
says otherwise. With eight it took 24 to 26 MiB. It is watched from the end of a burst of proofs, and one run of two was
just over the bar. We did not find out why they differ.

### A keeper that falls behind
It keeps 128 to 2,048 challenges in hand, after a start at 16, and fewer while its cores are short. The rest wait in line, and that time counts against
no host. `status` gives the slowest keeper's `proof_lag_seconds`. Past a twentieth of the deadline it warns, and every keeper
answers stores with `busy`. Silence is still judged, since a lost region cannot wait for more keepers, and an overloaded keeper may show
good hosts as slow or silent for a moment ([the experiment](a-keeper-that-falls-behind.md)).

A keeper whose own load makes its renewals late sheds work to keep its session. Until one comes it starts only 8 challenges in a beat. It starts fewer greetings,
inventories and routine probes, and lets in 50 new callers a second, until calm has earned its room back. For a grace its news of other keepers' hosts is some beats older. It never sheds pings, so it must have the processor for those.

### What else is bounded
| | |
|---|---|
| connections | A keeper keeps at most 10,000 idle and a host 256, for a minute. A keeper with more hosts than that would shake hands for every ping. It serves 6,000 of others at once. It has at most 3,840 calls to hosts open. Allow it 20,000 open files or more |
| joining and leaving | Only the hosts whose keeper changes are touched. Their new keeper sends a first ping to 128 in each quarter of a second, and fewer if it is new or was lately overloaded |
| the view of hosts | It is renewed at every tick up to 5,000 hosts, and every 2 s at 40,000. Keepers tell each other of a good host once a beat |
| host records | A host that is a week gone, and that no group names, gives up its number to a newcomer, or after a grace once there are 100,000. Bans are kept for ever |
| an answer to a challenge | It may be only as long as the proofs that were asked for |
| etcd | It keeps a grace's worth of old revisions. Should it meet its quota all the same, [a restart](../docs/runbook.md#repair-has-stalled) packs it |

## On real machines
Four storms, one run each, played with [the storm's pieces](../cmd/drill/doc.go). The machines were virtual,
with one core and 4 GiB for every 40 hosts, and 4 or 8 cores for a keeper. They were joined by tunnels that use those same
cores, and some were several times slower than others. Links were not capped, and files were of 4 to 14 KiB: these runs show
the counts, and [another](storm-on-real-machines.md) the bytes.

**The deadline was 6 minutes**, so the grace was 60 s, and every slot was due a proof every 240 s. One host in 240 began to lie
as the storm began, in up to five ways. One in 48 answered everything 2 s late. One of etcd's three keepers was killed after 65 or 90 s.

| machines with hosts | 1, of 8 cores, keepers too | 25 | 100 | 250 |
|---|---|---|---|---|
| hosts; keepers | 1,000; 3 | 1,000; 3 | 4,000; 8 | 10,000; 12 |
| files, and the time to store them | 125,000 in 8 min | 125,000 in 7 min | 500,000 in 13 min | 1,250,000 in 13 min |
| hosts lost | 40 at once, frozen | 40 at once, frozen | 200 over 2 min, frozen | 520 over 2 min, cut off |
| slots lost, and all rebuilt | 120,776 | 119,497 | 612,375 | 1,592,404 |
| **heal time**, as a share of the deadline | 0.49 | 0.46 | 0.52 | **0.45** |
| seconds between proofs: median, p99, longest | 239, 256, see below | 239, 255, 278 | 240, 244, 269 | 240, 243, 271 |
| honest hosts banned or robbed; failed fetches | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| fetch p99, calm and storm | 39 and 1,206 ms | 19 and 461 ms | 48 and 108 ms | 52 and 88 ms |
| stores acknowledged in the storm | 0.99 | 0.97 | 1.00 | 0.99 |

CPU is in percent of a core, and memory in anonymous MiB, for one process: calm, then storm, then (the most in any sample).

| | 1 | 25 | 100 | 250 | 1,000, predicted |
|---|---|---|---|---|---|
| host: CPU | 0.09, 0.19 (0.5) | 0.11, 0.26 (1.5) | 0.15, 0.27 (1.0) | 0.17, 0.27 (1.4) | 0.2, 0.3 |
| host: memory | 11, 12 (30) | 11, 13 (35) | 12, 13 (31) | 11, 12 (28) | the same |
| a machine of 40, kernel and tunnels too: CPU | | 13, 22 (87) | 11, 20 (68) | 12, 22 (80) | the same |
| a machine of 40: memory | | 930, 990 (1,200) | 880, 950 (1,110) | 830, 920 (1,060) | the same |
| keeper: CPU | 9, 14 (40) | 11, 20 (73) | 20, 27 (81) | 29, 38 (106) | 43, 56, with 32 keepers |
| keeper: memory | 300, 410 (710) | 310, 410 (690) | 470, 590 (860) | 810, 990 (1,210) | 1,200 to 3,000 |
| a client that fills: CPU; memory | 78; 210 | 107; 250 | 75; 280 | 95; 340 | the same, for 200 files a second |

**For 1,000 machines** (40,000 hosts and 5 million such files). A host's cost is nearly flat. All keepers together took 0.32 to
0.40 of a core for each 1,000 hosts in the calm, so expect 14 cores, and 18 in the storm; the kernel and the tunnels added 70% to that. A
keeper's memory fits two lines equally well, 1 MiB for each host of its own and 55 KiB for each in the swarm, because the two grew
together. Hence the range: give 32 keepers 4 cores and 8 GiB each. The fill is the heavy part. It kept 11 cores of keepers busy
for 1,600 files a second, and goes at the pace of the slowest machine: we saw one at 100% while the median was at 35%. Allow a
quarter of an hour or more, with 32 machines to fill from. Heal time did not grow with the swarm. The median is a grace and 20 to 45 s.
The worst is about twice that: in the small runs, a keeper died while it was timing its hosts' silence, and the grace began again.

What the last run does and does not show:
- Hosts held 3,000 slots **on average**, not each: from 1,149 to 4,555, and nine in ten between 2,174 and 3,735.
- All 41 liars had lost every slot 275 s after they began, the tricklers last. The 24 that sent wrong bytes were banned.
- Afterwards `holdfast inspect` read the disks, and found no bad slot. Of 10,074 groups, 10,060 had 24 shelves of equal length on
  hosts that had not been lost. The other 14 were open, and grew while they were read.
- The full check of [the statement of the judge's rules](../internal/drill/verdict/doc.go) was not run at this size. Every fetch was compared byte for byte.
- Only here was the storm's p99 within twice the calm. The builds differ, and so did the way in which hosts were lost.
- Hosts that stalled their proofs lost their shelves, yet stayed in good standing. They were given moves, which cost those a grace,
  and seats in new groups, where no store could then pass its first proof. Such a host is now the last choice for an hour.

The four runs used four builds, as the product changed meanwhile; only the last lets small files share a ticket. In the first,
the drill timed a slot that had just moved from its former host's first proof, and so printed a longest wait of 871 s. That is fixed.

## The simulator
`drill model` runs the keepers' own policies on a make-believe swarm. A seed decides everything, however many cores it has.

| run, unchanged | modelled |
|---|---|
| `placement`: the weights, the limits and every draw | **Hosts.** Each is alone on its machine and offers 300 GB. Links range from 46 to 185 Mbit/s, and one in twenty has 20. Every shelf is 250 MB |
| `repair`: needs, their order, when to start early, a planner for each keeper, time limits, the swap in a real group record | **Links** are fluid, with 85% open to repair. A rebuild reads equal shares from d helpers at a time, and leans on the idle ones. A host takes on rebuilds by a copy of the real rule, and refuses a keeper that comes too late |
| `judge`: pings, silence, the grace, the schedule of challenges, stalls, the return of a host | **The keeper's other tasks** between those, and the count of lies. Probers are always right, and writes to the catalog take no time |

Three things make a month cheap. A host has a file with the judge only while something is happening to it; the others are
taken to pass their proofs, whose traffic is reckoned. Planners run every beat in a storm but once a minute otherwise, which
adds up to two minutes to a calm heal. And weights and limits are renewed every 30 of those steps.

Left out: disks, round trips, readers and stores (but for the 15%), keepers that fail, holes, complaints and read probes, lying
helpers, and hosts that say goodbye. The drills cover those, on real processes.

`go test ./internal/drill/model` runs small swarms through every kind of fault. A checker that sees only the events holds them to
the promises, and must arrive at the same heal time and margin as the report.

## A month at the target
`drill model --seed 1 --keepers 32`: 40,000 hosts, a million groups and 32 keepers, for 30 days. Each day 10% of the hosts leave
without a word, a seventh reboot, 200 are away for longer than the grace, 80 answer late for ten minutes, and 40 quietly drop
one shelf, a tenth of them or all. Four times a region of 2,000 leaves within ten minutes. The one run took about 25 minutes
on 8 cores. It had 15 helpers and the planner of 3147f91, and so not the later changes to the order of a storm's rebuilds. With those,
2,000 hosts healed on day 6 in 25m45s and 29m25s, against 26m35s and 24m25s without, in storms of other sizes.

| heal time | shelves | median | p99 | longest | past the deadline |
|---|---|---|---|---|---|
| ordinary churn | 75,156,444 | 6m45s | 8m05s | 15m20s | 0 |
| quietly dropped | 260,259 | 2m35s | 14m30s | 27m40s | 0 |
| storm on day 0 | 1,279,692 | 10m10s | 19m20s | 22m55s | 0 |
| storm on day 10 | 1,257,312 | 11m10s | 21m10s | 23m50s | 0 |
| storm on day 20 | 1,297,517 | 11m45s | 21m50s | 25m35s | 0 |
| storm on day 30 | 1,270,113 | 11m25s | 21m50s | 26m40s | 0 |

| | |
|---|---|
| lowest margin of any group | 10 of its 16 spare shelves |
| shelves taken from honest hosts inside the grace | 0, in 2,356 slow spells |
| honest hosts banned | 0, but the model could give no other figure: only wrong proofs ban, and its honest hosts never send one |
| cheats that lied or stalled | 789, of which 265 were banned. All lost the shelves that they had dropped; a ban takes three wrong proofs |
| a volunteer's upload in 30 days, repairs and proofs | median 0.94 TB, p99 2.3 TB, most 2.6 TB |
| its download | median 1.2 TB, p99 5.3 TB, most 7.4 TB. Each volunteer's stay is scaled to 30 days, so those that left while filling up set the high figures |

**The target has little slack.** All the links together would heal these storms in 20 minutes, and with even links and one keeper the simulator
nearly agrees: 18m40s, at 2,000 hosts. The rest goes to uneven links, and to age: a newcomer has little to send, so its link is of
little use. Each of the four storms took longer than the last. The number of keepers [no longer matters much](a-month-in-the-simulator.md): an
earlier month, with only four, had storms of 28 to 31 minutes. `holdfast plan` allows for both.

## Against real storms
`drill model --like-storm` and `--like-true-weight` run the cases of `drill storm`. Nothing in the model was fitted to them.

| case | simulated, seeds 1 to 3 | real |
|---|---|---|
| `drill storm`: median heal | 8.0 s each | 9.7, 9.5 and 9.9 s |
| `drill storm`: heal time | 9.3, 8.8 and 8.5 s | 12.3, 12.7 and 12.2 s |
| true weight on 60 hosts, none slow, 5% at once, a deadline of 90 s | 0.87 of the deadline each | 1.12, in one run of a development build |
| `drill storm --true-weight` | 0.66, 0.74 and 0.67 of the deadline | 0.81, 0.87 and 0.83, at 1200kbit with a liar ([the journal](healing-a-region.md)) |

So real storms have taken 1.2 to 1.45 times as long, and once 1.8. They moved 2.2 to 2.6 bytes on the wire for each lost one, where the
model moves 1.875, and they have round trips, syncs and shelves of uneven size. Some of that shrinks with the target's larger
files, but read the month's heal times as lower bounds.

## At ten times
400,000 hosts and 600 million files ask nothing more of a host: it holds as much, and sends as much. All that breaks is in the
keepers, of which the proofs need 300. These are estimates from the target's figures, the likeliest first.

| what | why | the way out |
|---|---|---|
| every keeper knows every host | Heartbeats go from each keeper to all others: 256,000 a second at the target, and 24 million at ten times. A planner's round looks at every host, for 0.9 ms at the target | each keeper draws from a changing sample |
| every keeper knows every group and file | Ten million records in memory, an index of 600 million entries on disk, and every write to etcd sent to 300 watchers | divide groups and content IDs among keepers |
| lists of all hosts | No message decodes with over 131,072 items, so `status` fails at about twice the target, counting a week's leavers | pages, as the dashboard has |
| one etcd | A storm is 12 million swaps in 25 minutes: 8,000 a second, where three members did 11,000 in our test. The records alone take half of its 8 GiB, and five minutes of old revisions come on top | several, by group ID; or larger groups |
| the odds | Ten times the groups: losing 20% of the hosts at once costs some file with odds of 62%, not 9% | a wider code, such as 16 of 48 |

The nearest remedy for all but the last is no code at all: run ten networks, and choose one by the content ID.
