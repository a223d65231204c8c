# Ten times the target

How would Holdfast reach 100,000 hosts, 600 million files and 10 PB? **This is on paper, and nothing here was built.**
The figures are those of `holdfast plan`, or multiples of [what 40,000 hosts showed](the-target-on-many-machines.md).

## What breaks
| | at the target | ten times the files | limit |
|---|---|---|---|
| proofs a second | 1.2 million | 12 million, for 304 keepers | a set has at most 256 |
| proofs a second, on one host | 30 | 120, at 1.6 seeks each | a hard disk |
| a keeper's memory; its index | 3.4 GiB; 7 GiB | about 12 GiB; 71 GiB | an ordinary machine |
| a lost catalog | 9 to 13 minutes | over an hour, with 6 million groups | one etcd takes about 8,000 writes a second |
| a count of the hosts | 75 ms | 190 ms | none yet |
| hosts that may join before the first store | 40,000 | 100,000 | 50,000 |
| bytes that heal in time | 2 PB | 10 PB | links of 100 Mbit/s admit 5.2 PB |

More keepers mend only the first row, and make the fourth worse, since etcd sends every write to each.

## The options
1. **Larger keepers, and larger groups.** It needs no new design, and might give three times the target. Etcd and the hosts' disks remain.
2. **Divide the catalog, and share the hosts.** A group's 24 seats are drawn from all hosts, so a keeper with a 64th of the hosts needs the lists of 31% of the groups. Little is saved.
3. **Cells.** Ten networks as they are today, each with its own etcd, keepers and 10,000 hosts, under one admin's key. A signed map sends each range of content IDs to a cell, and gives each new host one.
   No catalog is larger than today's, and a fault in one stops a tenth of the stores. This is the choice.

## What cells need
- **Clients** keep the map, and ask the cell of each ID. A file's parts, and a name's head, go by their own IDs. Quotas are divided among the cells.
- **Hosts** must not choose their cell, or an owner could gather in one. Each cell needs its share of every region and invitation.
- **Growth.** A cell splits by giving half of its range to a new one. Groups mix IDs, so files would have to be stored again. It is simpler for the map to send only new files there,
  and to list the older cells of each range. `not_found` then needs the word of all those.
- **Links.** A cell's hosts hold twice as much each, so they need 200 Mbit/s or more, or the deadline must be longer. No design avoids that.
- **Fewer proofs.** Cells leave each disk its 120 a second. Proving eight of a shelf's slots in each period, in an order that hosts cannot foresee, makes that 10, and about a million in all: a few keepers to a cell.
  A dropped shelf is still found within a period, but one dropped slot only after hours. That changes a promise, so it is the project's choice.

The first step would be the last one, since it needs no cells and frees most of the keepers of today's target.
