# An index of files without a database

- **Problem.** With 60 million files a keeper made 5,700 look-ups a CPU-second, against a bar of 30,000, and any failed read emptied its index.
- **Options.** Full locations in Pebble; prefixes in memory; a hash table in a file; or appended rows with sorted, immutable runs of prefixes.
- **Choice.** The last, in some 800 lines of our own, with a cheaper way to name a file's hosts.
- **Figure.** 32,700 look-ups a CPU-second at full size on one machine, and 15,500 on a slower one.

## The problem
With 60 million files a keeper made 5,700 look-ups a CPU-second, against a bar of 30,000: 33 µs each. At a fifth of that size a
profile gave 38% to two reads of Pebble, 30% to naming and ranking the 24 hosts, 12% to encoding them, and 11% to garbage. So no
one change would do, and the two reads alone were over the whole allowance.

A review found a worse thing. Any failed read emptied the index, and Pebble opens tables as it reads. A keeper that ran out of file
descriptors for a moment would throw away 6.5 GiB, and could then fail to open a new one.

## Options for the index
| | |
|---|---|
| full locations in Pebble, so one read | [tried before](a-catalog-of-a-million-groups.md): 13 GiB. One read is still 19 µs or more |
| prefix entries (8 bytes of a content ID, and where to find its row) in memory | half a GiB that grows with files. Not tried |
| a hash table in a file | one read, but it is written in place. A lost or zeroed page reads as a miss, and a miss becomes `not_found`. It must also be grown. Not tried |
| **rows that are only appended, and sorted runs of prefix entries** | chosen: 5 µs. A run is never changed, has a checksum on each block, and can be made again from the rows |

The cost is some 800 lines of our own, where a mistake could say `not_found` of a stored file. So its tests cut the power at every write,
spoil each kind of file in four ways, and give it runs that belong to another history of the catalog. Pebble kept the saved mirror
[for a while longer](saving-the-mirror.md).

## Each step
`drill scale catalog`, on three or four cores of a machine whose load was 75 to 150. Single runs.

| | groups | look-ups per CPU-second, 256 to a call | one to a call | CPU to fill the index |
|---|---|---|---|---|
| before | 200,000 | 9,200 | 4,200 | 190 s |
| our own index (9e4f37e) | 200,000 | 16,500 | 7,200 | 73 s |
| hosts from a table in the view; a lone copy is not ranked (348e552) | 200,000 | 29,500 | 9,300 | 69 s |
| sources encoded by hand (275a2e5) | 500,000 | 36,700 | 10,100 | 180 s |
| the same | 1,000,000 | 32,700 | 9,700 | 333 s |

On a slower machine with nothing else to do, the full size went from 6,500 to 15,500. So the bar is met on one machine and missed
by half on the other. What is left is a quarter garbage collection, a quarter the index and the group's record, and a fifth encoding.

## What it costs elsewhere
- The index takes 7.1 GiB of disk where it took 6.5, since each row names its group.
- An ordinary look-up may give a host's address and standing as they were up to two seconds ago. A fresh one, and an order to
  rebuild, still ask the catalog. So does a look-up that meets a host which the keeper's cached view lacks or shows as silent.
- A keeper's index from before this change is not read. It is fetched from the shelves again.

## Wrong guesses
- I took the index and the encoding for the two large costs. After the index, the largest was a map of hosts behind a lock, asked
  24 times, and then working out the health of a file's only copy in order to sort a list of one.
- The index kept 64 decoded lists, and the benchmark of proofs has 16 groups. So that benchmark had never paid for reading a list,
  which at the target every challenge does. The cache is gone, and the read is a fifteenth of a proof's cost.
