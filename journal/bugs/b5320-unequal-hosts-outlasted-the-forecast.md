# B5320: among unequal hosts, keepers admitted more than would heal in time

Status: fixed.

## How it showed
A model that tested the forecast found it, with the real rebuilding code on modelled hard disks (P4, P54, P311). Each swarm held what keepers allowed, with a forecast of 0.85 of the deadline.
Where a fifth of the hosts had 2.5 times the mean of seats, the storm took 1.18. Among unequal links it took 0.99 and 1.01. `drill model` agreed. No real machines were used.

## Cause
The forecast took all proofs off the sum of all disks, though they go by each host's seats. It summed links and disks apart, though a host helps at the slower of the two.
And it let a rebuilder turn to all its spare helpers, though the storm has taken some.

## Fix
The forecast also reckons host by host (`forecast.Helpers`), and takes the longest answer. [The journal](../admitting-host-by-host.md) has every run, and what to distrust.

## Cost
Where hard disks are near their limit, unequal hosts hold less: 1.59 PB and not 1.90 at the target, with links from half the middle one to twice. Equal links hold 1.87, and quick disks 1.93.
A network that is over its new limit takes no stores until it has more hosts. Its repairs go on.

P311 said: "40,000 hosts on 100 Mbit/s hold 1.9 PB, on hard disks too, and heal a loss of 5% in time."
It now says: "40,000 hosts on 100 Mbit/s hold 1.9 PB on quick disks, and heal a loss of 5% in time. On hard disks they hold 1.87 PB with equal links, and 1.59 PB with links from half the middle one to twice."

## Tests
`TestNoStormAmongUnequalHostsOutlastsItsForecast` in `keeper/forecast`, and `TestFullHostsProofsComeOffTheirOwnDisks` in `keeper/view`.
