# Admitting stores

## The problem
Keepers refuse a store once the brief's storm would not heal in time. The forecast divided the lost bytes by all the hosts' links.
For the target it said 21 minutes at any age, while the simulator took 22 on the first day and 27 to 30 from the fifth on. So it would
admit a fifth more than an aged swarm can heal, and empty hosts made room at once.

## The options
| | |
|---|---|
| Raise the forecast's allowance for waste, until the aged target comes out right | By arithmetic, `drill storm --true-weight` is already forecast at 0.86 of its deadline, as proofs take a tenth of its links. It would refuse every store, though its hosts are equally full and it has no age to allow for |
| **Count a link only as far as its host's shelves let it help** | A rebuild asks 15 of 23, so a host that is asked every time sends 23/15 of its part of the shelves, and no more. That has no constant to fit, and changes nothing where hosts are equally full |

## What it gives
`drill simulate --hosts 2000 --days 15.2 --storm-every 5 --seed 2`, with `--groups` and `--space` in proportion to the target's.
Each cell is the forecast and then the heal time, in minutes. One run each; the last was stopped after its third storm.

| as if | day 0 | day 5 | day 10 | day 15 | forecast after the last storm |
|---|---|---|---|---|---|
| 2 PB: 50,000 groups, 300 GB | 21.7, 21.7 | 25.7, 26.5 | 26.4, 29.7 | 26.5, 28.8 | 27.7 |
| 2.2 PB | 24.4, 25.2 | 28.9, 29.9 | 29.6, 24.9 | 29.6, **31.8** | 30.8 |
| 2.5 PB | 29.0, 28.3 | 35.5, **37.1** | 36.2, **39.0** | | 37.6 |

On seed 1, an aged swarm could use 0.80 to 0.87 of its links. The old forecast was 21 minutes throughout at 2 PB, and 28.5 at 2.5.
So the target is admitted, after a storm too, and an aged swarm is full at about 2.2 PB.

## What it leaves
- It is for an average region. The simulator's differ by a tenth in what they hold, and a storm took up to 3.3 minutes longer than
  forecast, so at the limit some are late. A margin that covered this would refuse the target after a storm.
- A swarm that was filled to its limit when young passes it as it ages. `status` then shows the overrun, but only more hosts mend it.
- New hosts count as they fill. The forecast looks a hundredth of all shelves ahead, so that stores go on where they would land mostly
  on empty hosts, and so shorten the heal time. A few new hosts must first get shelves from those that leave.
- It was compared with the simulator alone. No real swarm has been aged.
