# Bounding what an operator can use up

- **Problem.** While using almost none of its quota, one operator could fill the swarm, keep others from storing a file, or leave slots and
  groups that nobody paid for.
- **Options.** For each resource, charge it to the operator's quota or bound the operator's share of it.
- **Choice.** What lies on the hosts is charged, and everything else is bounded.
- **Figure.** Abandoned tickets once made a swarm that held 256 KiB refuse stores as full. The same attack now leaves the forecast heal time
  at 6 s, where it began.

## Charged
| | before | now |
|---|---|---|
| gaps in a shelf | admission and repair went by the last offset | they go by the sum of the slots' spans (their sizes on the shelf, with padding), which the seal carries |
| padding | 4,004 empty files fitted a quota of 1 KB, and took 421 MiB | a file costs k spans: 32 KiB at least, at 8 of 24 |
| slots proved, and never committed | free, and kept for good | charged at sealing, by the keeper that gave the ticket |

We charge k spans and not n, so that a quota of 2 TB still means about 2 TB of large files. It is the same count, in the unit that people know.

For uncommitted slots a host's word is not enough. It must prove the slot, and a slot on one host alone is free, since a host could refuse
uploads and keep them. We first charged slot by slot. But a file on k shelves joins its list and is repaired to n, so that would have sold
storage at a third of the price. Such a file is now charged in full.

## Bounded
| | |
|---|---|
| waiting for another sender of the same file | one turn for each operator: up to 5 s, plus the time that the slots take at 100 Mbit/s, plus up to 30 s more once its commit waits on a host. Before, the wait was keyed by a root that nobody had checked, and lasted as long as the claimed size takes at 1 Mbit/s. Under attack 0 of 20 files were stored, and now 20 in 3 s |
| space reserved by tickets and not committed | 256 groups' worth at each keeper, and as much again each day. A commit takes twice its size off the count. The attack on admission now stops at 259 groups |
| tickets | a quarter of a keeper's, and no more than the operator leaves free |
| a shared group held open by renewals | two days |
| uploads at a host | 64 of 96. One operator could stall all 64 that there were |

A shorter wait could mean more copies when the first sender is only slow. So the first store to commit ends the others' tickets, and they
find a duplicate.

At first each waiting client measured the turns: for each turn that it had waited, one more sender was let in. After one slow attempt, a
crowd of clients had all waited several turns, and all would have started at once. A turn is now timed from when its sender began.

We do not reuse the offsets of abandoned tickets. The old ticket is still good at the hosts, so its holder could take the place of the next file.

## What is left
- The charge for uncommitted slots comes late. Until its groups are sealed, an operator can go past its quota by up to those 256 groups at
  each keeper.
- Nobody is charged if the keeper dies first, or for a host that does not answer just then.
- A store of small files that fails its first proof at one host is on the others for good, and is charged twice.
  [The simulator found](what-the-simulator-found.md) that a crowd could leave several such copies.
