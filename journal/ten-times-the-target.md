# Ten times the target

How would Holdfast reach 100,000 hosts, 600 million files and 10 PB? **This is on paper,** from [what 24,000 hosts and a keeper with 1.5 million groups showed](where-the-keepers-time-goes.md).
Such hosts need 200 Mbit/s anyway. Shelves are then 1 GiB, so the files make 1.5 million groups, and not 6 million.

## What holds, and what breaks
| | measured | at ten times the target | verdict |
|---|---|---|---|
| a storm's writes | 5,400 a second, to eight mirrors | 2,300 | One etcd will do |
| a lost catalog | 600,000 groups in 4m34s, on three workers | 3 million writes are over 4 minutes of etcd, so about 10 minutes | Slow, and no wall |
| a keeper's memory | 3.4 GiB with 1.5 million groups and no hosts of its own; 3.85 with 600,000 and 8,000 hosts | 5 to 6 GiB, if the index adds little | Allow 16 |
| its index | 10.6 GiB for 90 million files, filled in 3.5 minutes | 71 GiB, and 23 minutes | An ordinary disk; but a recovery must fill it too |
| hosts for each worker | With 8,000 a storm heals in 21 minutes, but stores have a p99 of 7 s; 4,800 did no better for them | 13 workers to heal in time, if more mirrors cost nothing; quick stores are not shown at any number | **Breaks first** |
| proofs of single slots | about 100,000 a second on a worker of 8 cores | 12 million: 120 workers | **Breaks,** unless [a shelf has one proof](sums.md) |

## The options
1. **One etcd, and cheaper calls to hosts.** This is the choice. A quarter of a worker's time in a storm is handshakes, mostly for polls of moves, and none of that depends on the catalog's design.
   Each further worker is one more mirror for etcd to feed, so fewer and quicker ones matter more than they did.
2. **Each keeper holds a share of the catalog.** A group's 24 seats are drawn from all hosts, so one of 32 keepers needs the lists of 53% of the groups. Little is saved, and `not_found` would need every share.
3. **Several Raft groups.** They give writes that are not needed, and a commit, a swap and a mark would each span several.
4. **Cells:** whole networks under one admin's key, with a signed map from content IDs to cells. That was the choice while a tenfold archive seemed to need 6 million groups. It is still the way past about 4 million.
   Clients would keep the map, hosts must not choose their cell, quotas are divided, and `not_found` needs the word of every cell that a range has had.
