# B1666: a lost catalog of 24 million seats took 13 minutes to come back, with some needless rebuilds

Status: limit.

## How it showed
In [the run of 40,000 hosts](../status-stores-and-pings-at-the-target.md#the-answers), up to 14 needless rebuilds ran at once. The aims were ten minutes, and none.

## Why it is a limit
It breaks no promise. P37 allows twenty minutes, and no seat moved.
