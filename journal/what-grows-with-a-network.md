# What grows with a network

Every keeper knows every group, file and host, so those three counts limit a network however many keepers it has.

## Groups: larger shelves
A recovery, a storm's writes and the odds of any loss all go by the number of groups. Shelves were 256 MiB at most. They are now what a typical link moves in 45 s, up to 512 MiB,
and slower links keep the sizes that they had.

The question was heal time. Each row is `drill model --targets-storm --hosts 1000 --keepers 1`, with `--groups` set for the same bytes, at 27ac3b6b. Times are the storm's longest wait, in minutes.

| | 278 MB | mean | 562 MB | mean |
|---|---|---|---|---|
| `--outages home --hard-disks --age 6` | 20.7, 18.4, 28.7, 25.6, 20.3, 22.2 | 22.6 | 26.7, 22.5, 18.3, 22.4, 22.7, 20.5 | 22.2 |
| `--outages home --age 5` | 17.9, 21.3, 16.0, 22.1 | 19.3 | 17.5, 16.7, 17.9, 18.4 | 17.6 |
| `--hard-disks --age 10` | 27.1, 26.8, 29.2, 27.1 | 27.5 | 29.8, 27.4, 28.1, 28.8 | 28.5 |
| `--age 10` | 24.8, 22.1, 24.6, 22.1 | 23.4 | 23.3, 22.3, 22.3, 27.8 | 23.9 |

Among homes there is no cost that these seeds can show. With no outages it is about a minute, and one host's loss heals in 10.4 minutes at p99, where it took 8.2. No shelf was late.
No real storm has been run with the larger shelves, and `drill storm` keeps its earlier proportion.

**A wrong guess.** With `--keepers 8` and hard disks, 562 MB left 21,158 shelves late in plain churn, some by two hours. We blamed the planner's rules for slow and lagging hosts, and turned each off to no effect.
The fault seems to be the model's ([B3430](bugs/b3430-the-model-starves-all-keepers-but-one.md)).

**Not 1 GiB.** That would suit the next target's links, but its hard disks are no quicker. And a recovery must believe places up to twice the largest shelf, so k liars could make a shelf of 2 GiB.
Such a network can give `--shelf-size`.

## Small groups
Groups are never merged. Each burst of stores opens several, and all but a keeper's last were sealed after five idle minutes.
To wait two hours for all would leave a quiet network's newest files in no packing list for that long. So a keeper seals 16 a day after five minutes, as before, and the rest after two hours.
That bounds the rate at which idleness makes groups, and not their number ([B39](bugs/b39-many-shelves-and-host-numbers.md)). The gain was not measured.

## Files: the index
Admission went only by the hosts, and would have taken four billion small files, near the index's last row. It now stops at 750 million, which is the next target's and 89 GiB of each keeper's disk.
It does not look at the keepers' free space: a keeper whose disk is full gives up its work and refuses stores, as before.

To refuse only small files was considered. A name's versions are small, and its writer could not then list even a large file.

## Hosts: bans
A banned host kept its number for ever. Beyond 10,000 bans, the oldest that no record names now gives its number to a newcomer. That goes by count, so no clock can end a ban, and a small network forgets none.
A key that is forgotten can join again. It gains no more than a new key would, but for the age that its old labels show to a catalog that is later lost.

Numbers may now reach 200,000, and no list of over 131,072 can be decoded. So `status` then leaves out hosts that hold nothing.
