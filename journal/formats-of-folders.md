# Stamping folders, and one migration

## The problem
A review by a second model started 779d6422 on folders that ba470c3f had used. It ran, called version 2 the highest of a name that was at 13250526000001, and advised a resume.
Nothing in a folder said who had written it. And since old and new programs had to work together, each change of format left a branch at the place where the record was read.

## The archive came first
`e2e/testdata/ba470c3f` was made before any format changed. Its hosts' `memory` files were decoded to see that they have six witnesses, three operators' charges and a checkpoint, and its shelves were searched for `W` entries.

The shelf under repair took three tries. With a spare host, the keepers moved the damaged shelf, and no `.repair` file was made. With none, the host mended it in place, but a trap on the closing of that file never fired:
a small batch is written to the `reserve` file and renamed. The script now delays the host's renames, and kills it when the name appears. The slot is then still damaged, so the test needs the file.

## The stamp
A folder has an empty file, `format-4-CRC`. A program refuses a folder with a higher number, before it reads any settings, and again once it has the lock.

| option | why not |
|---|---|
| A number in a file | It needs a block, which a full disk lacks. It can be torn or rot, and then there are only bad answers: refuse a sound node, or run on newer data |
| A key in `host.toml` | People edit and copy those. A keeper's is written by the admin's program, and not by the one that wrote the data |
| A stamp only beside the key | `data` may be on another disk, or be copied into a fresh folder |
| A stamp only in `data` | The key, the vouchers and `members` lie outside it, and the admin's folder has none |
| A name with no checksum | One flipped bit, or a user's `format-2027-01`, would keep a node down |

These were argued, and not built. None has a cost worth measuring.

- **The stamp decides only who may run.** No conversion goes by it. So a folder with no stamp, a lost stamp, an erased `data` and one from a backup are all the same case: open it, and stamp it.
- **A disk that takes no file** does not stop a node, which can still serve. It tries again each second. So for up to a second after the disk is mended, it may write unstamped.
  A real host on a tmpfs started when that was read-only, full and out of inodes. The full one was stamped at once, and the others once they were mended.
  But the lock cannot be replaced while it is held, so those two keep released programs out only from the next start. To replace it at exit would write to the mount point of a disk that has gone.
- **Released programs read no stamp.** But each locks a file first, and fails if that is a folder. That already kept 0f04413 out, at `lock`. Now `lock/held` is a folder too, and the lock is `lock/taken`.
  The real ba470c3f then exited 1 as a host, as a keeper and in three admin commands, and no file changed. Its message is only `lock/held: is a directory`. An unknown key in `host.toml` would stop it too,
  but the file is rewritten from flags, and a keeper's comes from the admin.

## The protocol
It is 4, and so is the oldest. That deleted the branches for hosts that do not say that they lack a tally, save no charges or list no slots, and for keepers that tell no time, count of slots or heads.
The scenario `rolling-upgrade` went with them. The cost is one stop of the whole network, as after 0f04413.

Two things on the review's list were not only for old programs. `byOurClock` corrects any keeper's wrong clock, and `successorsSlots` names unnamed bytes at any handover. Only their fallbacks went.

## The migration
`catalog/migrate.go` runs where a restart turns the generation, so before any keeper has a session. It reads etcd once more, with its own types for the keys that the records have dropped.

| left by | it does |
|---|---|
| 0f04413 | works out the history from the traces of losses |
| 779d6422 | gives each head a loss under which it is believed just if it was before, and lists the hosts of a forgotten tally |

Only a head whose verdict would change is written, each conditionally. The generation's record is written last, with the format, so a migration that is cut off runs again.
The format is in etcd, and not in the stamp: a backup that is put back must be converted again, and a member may get its data from another.

Its key is negative, so released keepers refuse the record. We copied migrated `data` into unstamped folders and ran ba470c3f there. It logged that it ignored the record, could begin no generation, and answered `ls` and `get` with neither a listing nor a denial.
That replaces the date which each loss used to move for old keepers' sake ([B867](bugs/b867-the-release-erases-a-loss.md)).

### Wrong guesses, and what stays
- The branch in `View.Forgotten` said that it was for old keepers. It also counted the hosts of the catalog's *own* tally, once a restart's disks had turned out to be old. To delete it would have hidden those from `status`. The generation now lists them when it finds that out.
- `mayHaveLostFiles` relied on the date that each loss moved. It now asks the history.
- Converting heads as they are decoded was the first plan. But a head's verdict depends on the generation, which a mirror may load later.
- A tally of 779d6422 names no witnesses. It is signed, and a host may bring it years later, so `witnessesOf` stays, in the migration's file.
- A catalog that 0f04413 left waiting for its first word stays `Unrecorded`. As `Unfounded` it could be founded only with a note that its admin's folder lacks.
- A host still finishes a `.repair` file of the earlier layout when it opens its shelves. That is at opening already, and needs the shelf's own code.
