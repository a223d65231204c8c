# The index holds leads, and the lists hold the truth

## The problem
`drill scale catalog` gives a keeper 60 million files. The first index had a whole place for each file, and each packing list
besides: 267 MiB for 20,000 groups, so 13 GiB for a million. A restart held the saved catalog, etcd's copy and both of their
decodings at once. All figures are single runs on a busy machine.

## The index
A file now has a lead: 8 bytes of its content ID, and the number of a list with a position in it. The list says what is really there.

| | groups | disk | CPU to build | look-ups per CPU-second |
|---|---|---|---|---|
| whole places | 20,000 | 267 MiB | 15 s | 12,200 |
| leads, lists in Pebble's blob files | 100,000 | 769 MiB | 66 s | 9,400 |
| leads, lists numbered as they come | 200,000 | 1,359 MiB | 102 s | 12,900 |
| the same | 1,000,000 | 6,782 MiB | 807 s | 3,100 |
| and a cache of 256 MiB, memtables of 32 | 1,000,000 | | 1,090 s | 5,200 |
| and tables of 16 MiB (chosen) | 1,000,000 | 6,700 MiB | 906 s | 5,700 |

Blob files would have spared the lists from compaction, but Pebble 2.1.7 panicked on one that was cut short, where a damaged
table gives an error that we recover from. Numbering the lists has the same effect, since they then arrive in key order.

A fifth of the size predicted the whole badly. Pebble charges its memtables to its cache, and two of 64 MiB could take all of 128.
Then the profile showed a sixth of the time in opening tables, of which only a thousand stay open. I expected more from mending
that than the tenth that it gave.

**The bar of 30,000 look-ups is missed five times over.** The first index was never run at full size, so I cannot say that leads are
faster; they cost a second read, and may be slower. Reaching the bar would take a hash table of our own in a mapped file, with its own
recovery from crashes, and answers that name hosts by number. The target needs about 1,100 a second among 32 keepers, so I left it.
[Later](finding-a-file.md), the index left Pebble, and needed neither of those.

## Memory
A reload now streams, and shares each record whose revision and bytes are unchanged. With that, and Go's default of twice the live
heap, the keeper peaked at 3,572 MiB. Collecting at one and a half times brought it to 2,480 MiB, despite the larger cache. Of 1.5 GiB
live, the records and their tables take 0.6, Pebble 0.4, and etcd's own index and the lists' hashes 0.1 each.

## Swaps
One transaction for each swap already met the bar of 2,000 a second, but took three cores for 5,300. Writes to different
groups now travel as transactions inside one, each with all of its own conditions. With 50,000 groups and three members:

| | moves a second | per CPU-second |
|---|---|---|
| one request each | 5,300 | 1,700 |
| up to 64 in a request | 15,500 | 4,900 |

With a million groups it is 8,500 and 2,550. Until four requests are on their way, a write goes at once and alone.

## Hosts' numbers
Records of gone hosts would grow by 4,000 a day, and every keeper copies a table of them by number. Deleting records would leave the
table as long, so a newcomer takes over the number of a host that is a week gone. One that a seat still names as a former holder
keeps it: its disk may have the last of a file. Enrolment had relied on numbers having no gaps to give each key just one; it now
writes a counter that every enrolment must find unchanged.
