# Levelling the seats

- **Problem.** Each outage moves a host's seats to those that stay up. After ten days of homes' outages the fullest hosts have 2.5 times the mean, their proofs fill their disks, and keepers admit 1.1 PB.
- **Choice.** In the calm, a [standby](standbys.md) on an emptier machine takes its seat back from a fuller holder. Nothing is sent, and the holder becomes the standby.
- **Figure.** By the model they now admit 1.5 PB, which meets the bar of 1.4 and misses the aim of 1.7. No real disk has confirmed that.

## Before and after
`drill model --targets-storm --hard-disks --keepers 1 --sides 2 --hosts 1000 --shelf-size 541MB --files 101 --outages home --age 10 --days 2.2 --storm-every 1`, with `--level=false` for before.
1.5 PB is `--groups 11082 --space 432GB`, and 1.9 PB is `--groups 14037 --space 548GB`. Each run has a storm on days 10, 11 and 12, of 5 to 9% of the seats with the outages meanwhile. None of these seeds was tuned on.
The forecast is the one that goes host by host. It admits 2 to 6% less than the one used for the options below.

| load | seed | levelling | PB admitted before each storm | heal time of each | p99 of seats, times the mean | shelves sent for each lost |
|---|---|---|---|---|---|---|
| 1.5 PB | 5313 | no | 1.11, 1.06, 1.05 | 0.55, 0.57, 0.61 | 2.4 to 2.6 | 1.52 |
| | | **yes** | **1.49**, 1.41, 1.42 | 0.37, 0.36, 0.53 | 1.4 to 1.5 | 1.54 |
| | 5314 | no | 1.10, 1.07, 1.05 | 0.52, 0.54, 0.68 | 2.5 to 2.6 | 1.79 |
| | | **yes** | **1.55**, 1.47, 1.45 | 0.40, 0.42, 0.42 | 1.4 to 1.5 | 1.66 |
| 1.9 PB, filled when young | 5311 | no | 1.03, 1.00, 0.98 | 1.02, 0.39 (a loss of 2%), 1.60 | 2.7 to 2.8 | 1.78 |
| | | **yes** | 1.48, 1.40, 1.37 | **0.42, 0.53, 0.50** | 1.4 to 1.6 | 1.59 |
| | 5312 | no | 1.00, 0.97, 0.96 | 1.05, 1.46, 1.55 | 2.7 to 2.8 | 1.70 |
| | | **yes** | 1.43, 1.34, 1.32 | **0.50, 0.57, 0.56** | 1.5 to 1.7 | 1.77 |

The levelled runs at 1.9 PB had a draft of that forecast, which admits about 2% less. The storms are quick because most seats have a standby, which admission does not count on. Storms with no good standby were not run again.
Seed 5313 counted 325 shelves as moved wrongly, and one run without levelling counted 204. That looks like [B3952](bugs/b3952-the-aged-model-moved-a-good-hosts-shelves.md), and was not traced.

The storms' losses flatter the last column. With no storm (`--hosts 4000 --groups 16000 --space 80GB --age 10 --days 4 --first-storm -1 --seed 5315`) it is **2.03 before and 1.97 after**: under the bar of 2.1, and short of the aim of 1.7.

**What it costs.** About 0.4 of all seats move each day, which is 50 writes a second for 1.5 PB. Each takes the standby's disk about 7 s, for one read and three challenges, so some 13 minutes of a disk a day. The model charges that, and takes up to three times as long to run.
The old holder's shelf keeps its room for a day, and counts as trash in the forecast, where homes are at the cap already.

The level is the mean of the hosts that have a seat. So if all of those are exactly even, as can be among n+1 hosts, a host with none takes none back until it has been drawn for one. A model that tested levelling saw that.

**What stands in the way of 1.7.** A tenth of the hosts are in their first day, have no standby, and hold 0.4 of the mean. Another 7.5% are away. Only transfers could fill the first.

## Options
Seed 1 at 1.5 PB, aged seven days, with two storms and one run each. Runs that should be alike differ by about 0.05 PB. [A patch](unmerged/levelling-trials.patch) has the switches, for the code of that time.

| change, by itself | PB admitted | shelves sent |
|---|---|---|
| none: take up to 0.9 of the level, from machines above it | 1.49, 1.41 | 1.83 |
| take up to 0.8; up to 1 | 1.56, 1.49; 1.51, 1.47 | 1.84; 1.83 |
| give only above 1.1; above 0.9, and take up to 0.85 | 1.47, 1.44; 1.51, 1.46 | 1.74; 1.69 |
| four times as many moves in a turn | 1.49, 1.50 | 1.79 |
| spares count half against a host's weight; not at all | 1.49, 1.41; 1.43, 1.42 | 1.61; 1.61 |
| a host that comes back keeps its age | 1.57, 1.54 | 1.56 |

Only the last row stands out in both columns. To count spares less may save traffic, but admits no more, and was left.

**Two wrong guesses.**
- The model made a newcomer of every host that came back with no seat, as our entries said that keepers do. Nearly half of all hosts were then newcomers, and their limit kept the older ones full.
  We set out to change the keepers, and found that an inventory already restores a host's age from its strays' labels. `TestAHostThatIsBackTakesSeatsFromFullerOnesWithNothingSent` fails without that. So only the model changed, and the figures for before have that change too.
- The first version let newcomers take seats back, and asked for no room. Where 200 hosts offered twice what they held, 15 repairs were then late, against none without levelling. It had used up groups' seats for newcomers, and kept trash from giving way.
  With the ages right and both rules, three seeds had none late, and sent 2.6 to 3.0 shelves for each lost, against 2.5 to 2.7 without levelling. Such a cramped network levels half as much.

## The simulator
| seeds | faults | levelling moves | result |
|---|---|---|---|
| 5300001 to 5300012, on the first version | `homes` | 124, in all 12 | All passed |
| 5300101 to 5300200, on the first version | as drawn | 453, in 52 | All passed |
| 5300301 to 5300380 | as drawn | 604, in 42 | All passed |
| 5300201 to 5300260 | `homes,keeper-restart-all,host-slow,churn` | 699, in 54 | 17 broke `progress`, and one `not-robbed`, which was the judge's gap below |

That last mix takes away so many hosts that stores stop with or without levelling: 18 of the same seeds failed on f8d5595a.
Seed 5300235 also broke `repaired`. It does so too in a build that orders no levelling move, but did not on f8d5595a under four schedules. Its rebuilds ended with holes from before any host was back. It is [B5461](bugs/b5461-a-rebuild-gives-up-on-a-late-last-source.md), which f8d5595a shows under other schedules.

On real processes, `check/run --seed 5301 --shelf-size 256KB` kept every promise, with 97 levelling moves.

## The rule
`planner/level.go` decides, and `repair/level.go` acts. The *level* is the seats that a machine with a typical link would have if all were even.

| question | answer |
|---|---|
| Who takes? | A machine that is over four seats short of 0.9 of the level. Its host has been back for half a deadline, and would be among the first to be drawn: not slow, mostly down, shedding or complained of. It has room for as much again as it holds, and is no newcomer, unless the swarm is too young to limit those |
| Who gives? | A machine above the level, whose host has at least five seats more than the taker. The fullest go first |
| Which groups? | Those with no fault, no silent holder and no stand-in. The taker must be fit for the seat's side, and meet the limits on machines and regions, which are never loosened for it |
| When? | Not within a grace of a storm, during a recovery scan, or while proofs are behind or the keeper is overloaded. All of this is checked again in the write |
| How is nothing sent? | The order names no source and has no permit. The host checks each slot against its root, and the keeper then challenges every slot, as at any move |
| Can seats go back and forth? | Each move lowers the sum of the squares of the hosts' seats, so levelling alone ends. A taker stops below the level, so only new draws or repairs can make it a giver |
| Can it delay a repair? | The moves never enter the planner, so they use none of its budgets, and their failures back off no host. They hold no long poll. To the host they are extra, which keeps no first rebuild away |
| What does etcd get? | One write for a move. A turn has 90 s, four moves for a host, and one for every two hosts in all. That is at most 220 writes a second at the target. A host is one keeper's in each turn |

## Liars
| it tries | and gets |
|---|---|
| to say that it is empty | Nothing: seats are counted in the catalog |
| to boast of its link, or to hide it | A claim can only bring a surplus nearer to zero. So it can keep a seat or decline one, and never cause a move |
| free keys | A key has no standby until a swap has made one. A machine's seats are added up, and a key with no seat adds nothing to an honest neighbour's |
| to drop its shelf once it stands by | Its order finds holes, and it stands by no more. If it fetches the shelf again at its own cost, it has a seat that it was drawn for, below its part, and is audited as before |
| to forge, stall or refuse | The usual offences. The host is not asked again for half a deadline, nor that shelf for a day |

A liar can go on showing such an order, as it can one for an early rebuild that was called off. That keeps the group from being levelled, and counts as a rebuild in `RepairsFill`.

## The judges, and P341
`not-robbed` forbade this move. It now allows a change of hands with no fault of the holder's only if all of these hold, and `TestASoundSeatMayGoOnlyToAnEmptierStandbyThatKeptItsShelf` and `TestARobberyDoesNotPassForLevelling` break each in turn:
1. An acknowledgement or a report has had the new holder in that very seat. So no drawn host can pass. Simulator seed 5300222 had a standby that had held its seat only while no keeper gave reports. So it will also do if the seat changed hands between two reports, while that host had the slot and was silent for a grace.
2. By the sweeps of its disk it has had the followed file's slot whole ever since, on its shelf or in its trash, and the slots of the group's other acknowledged files for two graces. So it was sent none of them.
3. It may have the seat by its invitation and side. It was not banned, or unable to pass a proof, throughout the *window*: from a twentieth of a deadline before the last report that named the old holder, to the first that named the new.
4. Neither the old holder nor any other of the group was silent throughout the window.
5. The old holder had shelves of five more groups than the new one surely had seats in. A shelf does not count if calm keepers named other hosts for all of its group's seats, around the window.
   Where reports are lacking, the new holder's seat counts if it was last named for it, and no other disk has had the slot since.

**The first version was not as strict as this entry claimed.** A model that checked it wrote six robberies that passed, though levelling could have made none of them. The old rule caught all six, and so does this one ([B5440](bugs/b5440-robberies-that-passed-for-levelling.md)).

**It is still less strict than the old rule,** which forbade every such move. A wrong repair passes if it goes to a former holder with a whole shelf, and one of these holds:

| case | why it passes |
|---|---|
| The holder is sound and five seats fuller | Levelling may make that very move, so no record of seats and disks can tell them apart |
| The holder's short silence, or the taker's ban, covers only a part of the window | Levelling may have moved the seat in the rest of it |
| The lead is made of the holder's strays, in groups that have no reports around the window, or while a keeper was at fault | A disk does not show which shelves are seats |
| The taker's seats are undercounted, in groups that have no reports, and where another host has had its slot too | The same |
| The taker lost its seat in a way that makes no standby, yet is whole, unbanned and able to prove | The record does not say why keepers took a seat, only why they might have |
| The level, the wait of half a deadline, or a storm forbade the move | The judge does not check these. The planner's and the keepers' tests do |

`kept` and `trash` still judge the old shelf.

`check/judge.py` needed no change, and is as strict as it was. It judges only a seat's first holder, and a seat has a standby only once that holder has lost it, for which the judge demands a cause.

P341 said: "... It must meet every rule of placement and pass a proof, and if it fails, P4 still holds."
It now goes on: "Outside a storm it may also take the seat from a sound holder that has at least five seats more, but only if it lacks no slot. That holder keeps its shelf, as such a standby."
