# Admitting stores only while the swarm could still heal in time

- **Problem.** Keepers refuse stores once a storm would not heal in time, but their forecast ignored that an old swarm's hosts are unevenly full.
- **Options.** Add a fitted allowance for waste; or count each host's link only as far as the shelves that it holds let it help.
- **Choice.** The second, which has no constant to fit. `holdfast plan` models the same ageing.
- **Figure.** For an aged swarm of 2 PB the forecast went from 21 minutes to about 26, where the capacity model (`drill model`) heals in
  26.5 to 29.7.

## The problem
Keepers refuse a store once a storm of 5% of the hosts would not heal in time. The forecast divided the lost bytes by all the hosts' links.
For the target it said 21 minutes at any age, while the capacity model took 22 on the first day and 27 to 30 from the fifth on. So it would
admit a fifth more than an aged swarm can heal, and new, empty hosts counted as capacity at once, though they have nothing to send.

## The options
| | |
|---|---|
| Raise the forecast's allowance for waste, until the aged target comes out right | By arithmetic, `drill storm --true-weight` is already forecast at 0.86 of its deadline, as proofs take a tenth of its links. It would refuse every store, though its hosts are equally full and it has no age to allow for |
| **Count a link only as far as its host's shelves let it help** | A rebuild asks 15 of the group's other 23 hosts, so a host that is asked every time sends 23/15 of its part of the shelves, and no more. That has no constant to fit, and changes nothing where hosts are equally full |

## What it gives
`drill model --hosts 2000 --days 15.2 --storm-every 5 --seed 2`, with `--groups` and `--space` in proportion to the target's.
Each cell is the forecast and then the heal time, in minutes. One run each; the last was stopped after its third storm.

| as if | day 0 | day 5 | day 10 | day 15 | forecast after the last storm |
|---|---|---|---|---|---|
| 2 PB: 50,000 groups, 300 GB | 21.7, 21.7 | 25.7, 26.5 | 26.4, 29.7 | 26.5, 28.8 | 27.7 |
| 2.2 PB | 24.4, 25.2 | 28.9, 29.9 | 29.6, 24.9 | 29.6, **31.8** | 30.8 |
| 2.5 PB | 29.0, 28.3 | 35.5, **37.1** | 36.2, **39.0** | | 37.6 |

On seed 1, an aged swarm could use 0.80 to 0.87 of its links. The old forecast was 21 minutes throughout at 2 PB, and 28.5 at 2.5.
So the target is admitted, after a storm too, and an aged swarm is full at about 2.2 PB.

## Planning for an aged swarm
`holdfast plan` took all hosts to be equally full, and so promised room for 2.9 PB. It now follows a host through its life. Ages are
exponential, as hosts leave at random. A host fills in proportion to the weight that the real `placement.Weigh` gives it, at the one pace
at which all hosts together hold all shelves. The keepers' own function then says what such hosts could send. No constant is fitted.

**The rate of churn makes no difference.** Twice as much makes hosts half as old, and gives them twice the shelves a day. I had expected a curve.

**The size of the swarm does.** My first model gave 24 minutes for any number of hosts, and 1,000 simulated ones gave 29. A leaver's 600
shelves are handed out at once, and a host takes one at a time. Among 1,000 hosts, then, most get one whatever their weight, and the old
never stop filling: with 300 hosts the fullest held seven times the mean. So a host's chance of getting one of a leaver's shelves is now 1 -
exp(-draws × weight).

The keepers' forecast in minutes, with 25 groups for each host, once the swarm is four times as old as a host's mean stay.
`drill model --seed 1 --keepers 1 --slow-share 0`, against `plan --shelf-size 240MB`. A range is of three storms, a mean stay apart. The old
`plan` said 17.9 for all, and the new takes disks never to fill.

| hosts | links | disks | churn of 3% a day | 10% | 30% | `plan` |
|---|---|---|---|---|---|---|
| 1,000 | alike | 300 GB | 28.9 to 29.5 | 28.9 to 29.3 | 29.1 to 29.5 | 27.4 |
| 1,000 | within a doubling | 300 GB | 27.8 to 28.6 | 28.0 to 28.8 | 27.1 to 27.9 | 28.9 |
| 1,000 | within two | 300 GB | | 26.4 to 29.2 | | 33.6 |
| 300 | within a doubling | 2 TB | | | 36.7 | 40.3 |
| 1,000 | the same | 2 TB | | 28.7 to 30.0 | 31.1 | 28.9 |
| 2,000 | the same | 2 TB | | | 27.3 | 24.7 |
| 4,000 | the same | 2 TB | | 24.1 | 24.8 | 24.3 |
| 4,000 | alike | 2 TB | | | 24.9 | 24.2 |
| 10,000 | within a doubling | 2 TB | | | 24.1 | 24.2 |
| 10,000 | the same, and 5% slow | 300 GB | | | 24.4 | 25.5, with `--link 96mbit` |

`plan` is a tenth too optimistic at 2,000 hosts, and up to a quarter too pessimistic where links vary most and disks are small. It leaves out
that some leavers hold more than others, and that fast hosts take two shelves at a time. For the target it gives 24 minutes and 2.37 PB, or
2.27 with the slow hosts.

## What it leaves
- The forecast is for an average region. The model's regions differ by a tenth in what they hold, and a storm took up to 3.3 minutes longer than
  forecast, so at the limit some are late. A margin that covered this would refuse the target after a storm.
- A swarm that was filled to its limit when young passes it as it ages. `status` then shows the overrun, but only more hosts cure it.
- New hosts count as they fill. The forecast is made as if a hundredth more shelves had been placed, so that stores go on where they would
  land mostly on empty hosts, and so shorten the heal time. A few new hosts must first get shelves from those that leave.
- It was compared with the model alone. No real swarm has been aged.
