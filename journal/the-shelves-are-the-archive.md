# The catalog can be rebuilt from the shelves

- **Problem.** Slots are useless without the catalog that says where they are, and a keeper can lose its disk or come back with an old one.
- **Options.** Back the catalog up; add a recovery mode; trust the catalog unless a host knows of a later one; or make recovery part of
  ordinary work.
- **Choice.** The last. Every shelf carries a signed label and its packing list, and the inventory that keepers take each period puts back
  whatever the catalog lacks.
- **Figure.** After every keeper's disk is lost, recovery needs no special command. The first version had 15 wrong assumptions, which are
  listed below.
- **Since then.** Who had a seat is no longer inferred from labels and seals, as it is here:
  [a shelf keeps a signed assignment](a-shelf-keeps-its-assignment.md). [Packing lists now grow](lists-follow-the-shelves.md) instead of
  being sealed once, and [a signed list of hosts](waiting-for-hosts-by-seats.md) decides when `not_found` may be said.

## The problem
In Storj, Sia and Codex the pieces are useless without a database that lies elsewhere, and losing it is among their users' commonest
complaints. Our catalog is more exposed than most: a small network has one keeper, and a keeper cannot tell that its disk is last week's. If
it then says `not_found`, or seals a group without its newest files, it loses history.

## Options
1. **Back the catalog up.** A backup is stale after the next move, which at the target is 30 ms away.
2. **A recovery mode.** A command that stops the world, asks every host, and writes a new catalog. It would run once in
   years, so it would be the least tested code we had, and someone must notice that it is needed.
3. **Tell hosts the catalog's revision, and trust the catalog if nobody knows a later one.** This was the first design,
   and it is not enough: the last acknowledgement before a crash is in no host's mark. To close that gap, every store
   would need another round to the hosts before its acknowledgement.
4. **Make recovery the ordinary path.** Chosen.

## The choice
A keeper takes every host's inventory once a period anyway, since that is how old shelves get dropped. The same pass
does the recovering, a shelf at a time (`keeper/recovery/inventory.go`):
- A signed label for a group that the catalog lacks: the group is recorded, with vacant seats.
- A shelf whose seat is vacant: it takes it.
- A signed seal on a group that the catalog has as open: the group is sealed with that list.
- A shelf with no seat, whose order the catalog has forgotten, and is later than the order of the seat's holder: it takes the seat.

And an open group whose keeper has died is sealed from its entries **and** its shelves (`repair.Salvaged`) whenever etcd
has started from disks since it was opened, whether or not anything looks wrong. A file that is on k shelves is kept,
acknowledged or not. So the catalog may lose its last writes at no cost, and option 3's gap does not matter. Marks are
still kept, for one thing: an unknown one tells the keeper that it is *behind*, and that there may be hosts it has never
heard of. It then waits for them before it says `not_found`, answers `stat` or starts a repair.

After losing every keeper's disk, the command is therefore the usual one: `holdfast keeper --dir DIR`.

## What failed
The idea held. Nearly every detail of the first version did not, and it was `drill promises` and a review that showed it.

| I assumed | but | now |
|---|---|---|
| the first shelf to claim a vacant seat will do, since a bad one fails its challenge | an empty stray claimed it, and the whole shelf was then dropped as a stray | sealed beats unsealed, then fuller, then later |
| a forgotten move corrects itself: the old seat fails, and repair does the rest | repair went to a third host, and dropped the true holder's shelf | the later label takes the seat, and repairs wait for the recovery scan |
| a flag in the generation can say "behind" | two keepers began generations at once, and the second cleared it. Repairs began 1.3 s after a total loss | only the end of a recovery scan clears it |
| readers can wait until a dead keeper's group is sealed from its shelves | it waits for silent hosts, and files with 21 sound slots were unknown for three graces | what the shelves show is served as hints at once |
| asking the shelves again each beat is cheap | a host reads a whole open shelf to answer | each is asked once |
| seal *every* dead keeper's group from its shelves, to have one path | it kept the slots of clients that had vanished, for good | not if the group was opened in the present generation |
| a file on fewer than k shelves was never acknowledged | it was, and 17 hosts had just lost it too. Sealing freed the rest, and the swarm would have said `not_found` | when history is known to be lost, two shelves keep a file, as a hole |
| a keeper that is sealing its own group need not ask the shelves | etcd could be founded anew between its decision and its write | the write itself checks that the owner's session lives |
| a sealed shelf with a later label had the seat | one rebuilt inside the grace is sealed too. After a blackout of two seconds it took an honest host's seat | such a shelf was left unsealed until its seat fell free (`bf0d47f`). A flag in the label would have done too, but labels are part of the format. Of two unsealed shelves that are as full, the *earlier* wins |
| then only early rebuilds can be sealed without a seat | so was the loser when two keepers rebuilt one shelf. And the rule that a shelf with holes yields to a whole one, made for such strays, gave a seat back to a trickling host | **a rebuilt shelf is sealed after the swap**, by the call that ends its rebuild, so it costs no call. The later seal then simply wins, and the contest needs no proofs. If that call is lost, the next challenge sends the list |
| a seal comes only from a move | a group that is being indexed seals whatever sits in its seats, and a stray had got there first | no list is sent during the recovery scan |
| a forgotten trickling host is soon caught again | it took 19 s of a deadline of 30, half of it waiting for a routine probe | a host is probed as soon as it has shown its shelves to such a catalog |
| a shelf that is being built has no seat | a keeper had died while that shelf was being repaired in place. It was passed over, and an old catalog gave the seat back to a trickling host | a sealed shelf is considered even while it is being built |
| hosts will have heard of a revocation before the catalog is lost | they heard within ten beats, and a lone keeper's disk was put back in half a second | it is confirmed only once k hosts have synced it |
| revoking a keeper's key is rare enough to leave its labels invalid | that is just when a catalog may have to be rebuilt | hosts point such shelves out, and a keeper signs them again within a period |

## What it costs
- After any start from disks, misses are `unavailable` until all but k-1 hosts have shown their shelves.
- A store cut off by a keeper's death may be kept though nobody was told so.
- The shelves do not know of bans or of who stored what. A lost catalog forgives liars and resets quotas. Revocations
  survive, because hosts keep the signed lists.
