# What an operator can use up

With almost no quota, one operator could fill the swarm, keep others from storing a file, or leave slots and groups that nobody paid for.
For each we could charge its quota or bound its share. What lies on the hosts is now charged, and what does not is bounded.
Places that were given back once made a swarm "full" that held 256 KiB. The same attack now leaves the forecast of healing at 6 s, where it began.

## Charged
| | before | now |
|---|---|---|
| gaps in a shelf | admission and repair went by the last offset | they go by the sum of the slots' spans, which the seal carries |
| padding | 4,004 empty files fitted a quota of 1 KB, and took 421 MiB | a file costs k spans: 32 KiB at least, at 8 of 24 |
| slots proved, and never committed | free, and kept for good | charged at sealing, by the keeper that gave the ticket |

We charge k spans and not n, so that a quota of 2 TB still means about 2 TB of large files. It is the same count, in the unit that people know.

For uncommitted slots a host's word is not enough. It must prove the slot, and a slot on one host alone is free, since a host could refuse uploads and keep them.
We first charged slot by slot. But a file on k shelves joins its list and is repaired to n, so that would have sold storage at a third of the price. It costs the whole.

## Bounded
| | |
|---|---|
| waiting for another sender of the same file | one turn for each operator: up to 5 s, and the slots at 100 Mbit/s, and up to 30 s more once its commit waits on a host. It was keyed by an unchecked root, and lasted by a claimed size at 1 Mbit/s. In the trial 0 of 20 files were stored, and now 20 in 3 s |
| places taken and not committed | 256 groups' worth at each keeper, and as much again each day. A commit takes twice its size off the count. The attack on admission now stops at 259 groups |
| tickets | a quarter of a keeper's, and no more than the operator leaves free |
| a shared group held open by renewals | two days |
| uploads at a host | 64 of 96. One operator could stall all 64 that there were |

A shorter wait could mean more copies when the first sender is only slow. So the first store to commit ends the others' tickets, and they find a duplicate.

Our first wait went by the waiter's clock: one more sender for each turn that it had waited. After one slow try a crowd had several turns in hand, and all would have started at once.
The turn now belongs to the sender.

We did not reuse places that were given back. The old ticket is still good at the hosts, so its holder could take the place of the next file.

## What is left
- The charge for uncommitted slots comes late. Until its groups are sealed, an operator can go past its quota by up to those 256 groups at each keeper.
- Nobody is charged if the keeper dies first, or for a host that does not answer just then.
- A store of small files that fails its first proof at one host is on the others for good, and is charged twice.
  [The simulator found](what-the-simulator-found.md) that a crowd could leave several such copies.
