# B1623: a sound host was said to stall just as a long cut of the keepers ended

Status: fixed.

## How it showed
Found by a model that repeated `TestKeepersThatAreCutOffFromMostHostsForHoursBanNobodyAndLoseNothing`. In 3 runs of 70 it failed. In the one that was read, a host lost a shelf as `stalled` just after the cut was mended (P33).

## Cause
From reading: a keeper suspects itself only if it misses two hosts, and this one may have had only one. Its open challenge was then forgiven one grace of the silence, and expired with the host's first ping.

## Fix
A silence that no prober could test for a quarter of a grace is in doubt, however few hosts the keeper has.

## Tests
`TestAChallengeDoesNotExpireInASilenceThatNoProberCouldTest` in `judge`.
