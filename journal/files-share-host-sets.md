# Files share sets of hosts, and repair moves whole shelves

- **Problem.** With each of 60 million files placed alone, a storm would need 40,000 catalog writes a second. etcd does 11,000.
- **Options.** Place each file alone; compute hosts from the content ID; pack files into one coded object; or code files alone and place
  them together.
- **Choice.** The last. A *group* is n hosts and the files that share them, like a placement group in Ceph. Repair moves one host's whole shelf.
- **Figure.** A storm is 1.2 million decisions instead of 72 million.

## The problem
60 million files of 24 slots are 1.44 billion placements. Made one by one, they take 11 GB of host numbers alone, and a
storm is 72 million separate decisions, each with its own look-up, 8 or 15 small reads, a proof and a write to the
catalog: 40,000 a second for half an hour. Three etcd members did 11,000 conditional writes a second in our experiment.

## Options
| option | decisions in a storm | odds of losing any file if 15% go at once | drawback |
|---|---|---|---|
| each file placed alone | 72 million | 7e-2 | as above |
| hosts computed from the content ID (a ring) | none to store | as above | every join moves data; a host can choose its files by choosing its key |
| pack small files into one coded object | 1.2 million | 1e-3 | no acknowledgement until the pack is full; a file has no root or proofs of its own |
| **groups: files coded alone, placed together** | 1.2 million | 1e-3 | a loss is rarer, but takes a whole group |

These are computed, not built. The expected share of files lost is the same in every row.

## The choice
Groups. A host's slots of one group lie in one file, a shelf, and the shelf is what moves.

**The keeper hands out offsets.** A file's slots are the same length, so it can lie at the same offset on all n shelves.
The ticket names that offset, and so do look-ups and challenges. A host therefore needs no index and no allocator: it
reads where it is told, and checks what it finds against the root. The alternative, hosts appending and each keeping a
table, costs memory for every slot and a scan or a database at start-up. The price of ours is sparse files: a store
that dies leaves a gap, which is punched out when the group is sealed.

**A group's size follows the swarm** (`placement.ShelfSize`). It is the least of 256 MiB a shelf, what a typical link
rebuilds in a twentieth of the deadline, and a 48th of what a typical host holds, with a floor of 2 MiB. Without the last
rule a young swarm would have all its files in one group, on 24 hosts.

**The limits on seats for each machine and region follow the network's shape, never its load** (`placement.Tightest`). A move waits for a
host that keeps the limits if any exists, however busy it is.

**A group that was placed under loose limits is placed again** (`repair.Misplaced`). At first it was not, so the oldest files of a network,
stored when it had three machines, would have stayed on those until churn moved them. Nothing is written down: whether a seat exceeds a
limit follows from the record and today's limits, so a keeper walks its groups once in the time allowed for a move, and copies one shelf of
each at a time, after all other work. It waits until the limits have held for six hours. The price is that a host which changes its region
label can have a seat in each of its groups drawn again. The host that was seated last is the one that moves, so such a change costs an
older holder nothing.
