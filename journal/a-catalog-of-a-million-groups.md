# Fitting a catalog of a million groups into one keeper

- **Problem.** With 60 million files, a keeper's first index would have taken 13 GiB, and a restart held several copies of the catalog in memory.
- **Options.** Index each file's full location, or index only a prefix of its content ID that points into its packing list.
- **Choice.** Index prefixes. Also reload the catalog as a stream, batch the writes that move seats, and reuse the numbers of departed hosts.
- **Figure.** The index took 6,700 MiB and the keeper peaked at 2,480 MiB. It made 5,700 look-ups a CPU-second, against a bar of 30,000.
- **Since then.** [Our own index](finding-a-file.md) has replaced Pebble, the key-value store that is tuned here.

## The problem
`drill scale catalog` gives a keeper 60 million files. The first index stored the full location of each file, and each packing list as well:
267 MiB for 20,000 groups, so 13 GiB for a million. A restart held the saved catalog, etcd's copy and both of their decodings at once. All
figures are single runs on a busy machine.

## The index
Each file now has a *prefix entry*: 8 bytes of its content ID, the number of a packing list, and a position in that list. The entry is only
a pointer. A look-up reads the list to learn which file is really there.

| | groups | disk | CPU to build | look-ups per CPU-second |
|---|---|---|---|---|
| full locations | 20,000 | 267 MiB | 15 s | 12,200 |
| prefix entries, lists in Pebble's blob files | 100,000 | 769 MiB | 66 s | 9,400 |
| prefix entries, lists numbered as they come | 200,000 | 1,359 MiB | 102 s | 12,900 |
| the same | 1,000,000 | 6,782 MiB | 807 s | 3,100 |
| and a cache of 256 MiB, memtables of 32 | 1,000,000 | | 1,090 s | 5,200 |
| and tables of 16 MiB (chosen) | 1,000,000 | 6,700 MiB | 906 s | 5,700 |

Blob files would have spared the lists from compaction, but Pebble 2.1.7 panicked on one that was cut short, where a damaged
table gives an error that we recover from. Numbering the lists avoids compaction too, since they then arrive in key order.

The run at a fifth of the size predicted the full size badly. Pebble charges its memtables to its cache, and two of 64 MiB could take all of
a cache of 128 MiB. Then the profile showed a sixth of the time in opening tables, of which only a thousand stay open. Larger tables gained
a tenth, which was less than I expected.

**The bar of 30,000 look-ups is missed five times over.** The first index was never run at full size, so I cannot say that prefix entries
are faster; they cost a second read, and may be slower. Reaching the bar would take a hash table of our own in a mapped file, with its own
recovery from crashes, and answers that name hosts by number. The target needs about 1,100 a second among 32 keepers, so I did not build
that. [Later](finding-a-file.md), the index left Pebble, and needed neither of those.

## Memory
A reload now streams, and shares each record whose revision and bytes are unchanged. With that, and Go's default of twice the live
heap, the keeper peaked at 3,572 MiB. Collecting garbage at one and a half times brought it to 2,480 MiB, despite the larger cache. Of 1.5 GiB
live, the records and their tables take 0.6, Pebble 0.4, and etcd's own index and the lists' hashes 0.1 each.

## Moving seats
A *swap* is the write that gives a seat to a new host. One etcd transaction for each swap already met the bar of 2,000 a second, but took
three cores for 5,300. Writes to different groups are now nested inside one transaction, each with all of its own conditions. With 50,000
groups and three members:

| | moves a second | per CPU-second |
|---|---|---|
| one request each | 5,300 | 1,700 |
| up to 64 in a request | 15,500 | 4,900 |

With a million groups the batched figures are 8,500 moves a second and 2,550 for each CPU-second. A write is sent at once, unbatched, while
fewer than four requests are in flight.

## Hosts' numbers
Records of gone hosts would grow by 4,000 a day, and every keeper copies a table of them by number. Deleting records would leave the table
as long, so a newcomer takes over the number of a host that is a week gone. A departed host keeps its number while a seat still names it as
an extra source, since its disk may have the last slots of a file. To give each key just one number, enrolment had relied on the numbers
having no gaps. It now writes a counter that every enrolment must find unchanged.
