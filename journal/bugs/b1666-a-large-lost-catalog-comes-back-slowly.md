# B1666: a lost catalog of 24 million seats took 13 minutes to come back, with some needless rebuilds

Status: no bug.

## How it showed
In [the run of 40,000 hosts](../status-stores-and-pings-at-the-target.md#the-answers), up to 14 needless rebuilds ran at once. The aims were ten minutes, and none.

## Why it is no bug
P37 allows twenty minutes, and no seat moved (P33). A second model found no promise of ten minutes, or against a rebuild that turns out needless. An earlier run took 9m27s, so it is no limit either.
That check was by reading. The run needs many machines, and has not been repeated since recovery was last changed.
