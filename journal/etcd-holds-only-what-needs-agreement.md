# etcd holds only what needs agreement

- **Problem.** Keepers must agree on what is stored where, but embedded etcd cannot hold an entry for each of 60 million files.
- **Options.** Put everything in etcd; write our own state machine over Raft; use an outside database; or keep only groups in etcd.
- **Choice.** etcd holds hosts, groups and the hashes of packing lists. Each keeper builds its own index of files from those lists.
- **Figure.** With every file in it, etcd would need about 40 GiB of memory for each member.

## The problem
Two keepers must never both believe that they have acknowledged different things, so something must give agreement.
We did not want to write consensus. But embedded etcd cannot hold 60 million entries. In an experiment with three members on
six cores, before the product existed:

| keys | database | leader's memory | restart to first read | batched puts a second |
|---|---|---|---|---|
| 1 million | 303 MiB | 746 MiB | 6.3 s | 53,000 |
| 3 million | 910 MiB | 1,997 MiB | 19.3 s | 31,000 |

Extrapolated, that is about 40 GiB a member at 60 million. Pebble, a key-value store, in the same experiment, held 20 million keys in 1.7 GB with
600 MiB of memory and answered 55,000 reads a second on one thread.

## Options
- **Everything in etcd.** See above.
- **Raft over Pebble, our own state machine.** It would fit, but snapshots, membership and leases would be ours to get right.
- **An outside database.** Then three volunteers' machines need an administrator, and the product is not one binary.
- **etcd for groups, Pebble derived from it.** Chosen.

## The choice
etcd has hosts' standing, groups, and the entries of groups that are not yet indexed. When a group is sealed its entries become a packing
list, which goes on all n shelves; once all have proved it, etcd keeps only its hash. Each keeper mirrors etcd in memory and indexes the
lists ([at first](finding-a-file.md) in Pebble). A list checks against its hash, so it can come from any host, and the index can be thrown
away.

What is deliberately *not* in etcd:
- **Heartbeats and free space.** 40,000 hosts every 5 s would be 8,000 writes a second. Keepers tell each other directly.
- **Passed proofs.** A keeper that takes a host over treats all its shelves as overdue. With 32 keepers that is 3% of a
  period's work for each survivor, which is cheaper than a record of what was asked when.
- **Moves in flight.** A host lists what it is building in its heartbeat, so a new keeper picks the work up from there.
  A move is one write, not two.
- **Settings.** They are in each keeper's folder, outside its data, since a keeper needs its timers before it has a quorum. The code and the deadline have since moved to [the signed set](the-network-signs-a-set.md).

A late challenge *is* written, because a new keeper must ask the same one.
