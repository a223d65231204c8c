# The shelves are the archive

## The problem
In Storj, Sia and Codex the pieces are useless without a database that lies elsewhere, and losing it is among their
users' commonest griefs. Ours is worse placed than most: a small network has one keeper, and a keeper cannot tell that
its disk is last week's. If it then says `not_found`, or seals a group without its newest files, it loses history.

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
does the recovering, a shelf at a time (`keeper/inventory.go`):
- A signed label for a group that the catalog lacks: the group is recorded, with vacant seats.
- A shelf whose seat is vacant: it takes it.
- A signed seal on a group that the catalog has as open: the group is sealed with that list.
- A shelf with no seat, whose seat's holder fails a proof: it takes the seat if it passes its own.

And *every* open group whose keeper has died is sealed from its entries **and** its shelves (`repair.Salvaged`), whether
or not anything looks wrong. A file that is on k shelves is kept, acknowledged or not. So the catalog may lose its last
writes at no cost, and option 3's gap does not matter. Marks are still kept, for one thing: an unknown one tells the
keeper that there may be hosts it has never heard of, so it waits a grace for them before it says `not_found`.

After losing every keeper's disk, the command is therefore the usual one: `holdfast keeper --dir DIR`.

## What it costs
- After any start from disks, misses are `unavailable` until all but k-1 hosts have shown their shelves.
- A store cut off by a keeper's death may be kept though nobody was told so.
- The shelves do not know of bans or of who stored what. A lost catalog forgives liars and resets quotas. Revocations
  survive, because hosts keep the signed list.
