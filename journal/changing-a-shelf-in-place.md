# Changing a shelf in place, safely across power cuts

- **Problem.** A shelf's label, seal and damaged slots are rewritten inside one large file, and the power can fail in the middle of any write.
- **Options.** One copy of the shelf's head; a separate file; two copies written alternately; or two copies, both written each time.
- **Choice.** Two copies, both written each time. A new packing list or slot never overwrites the old one until it is known to be good.
- **Figure.** A test cuts the power at every write, 18,938 times in 3 s. It caught the removal of each of seven precautions.

## The problem
A shelf is one file with no database beside it, and three things in it change after it is made: its label (after an in-place repair, or a
rebuild onto a stale shelf), its seal (a catalog that went back in time seals again) and a rotten slot. It is too large to
copy and rename for each. So they are written in place, and the power can fail in the middle of any of them.

## Options for the head
The head is the start of a shelf's file, with its label and seal. These options were weighed, not measured.
1. **One head.** A torn write loses the label, and with it the shelf's place in a rebuilt catalog.
2. **A second, small file, replaced by rename.** Two files can be separated when someone copies or restores a folder.
3. **Two heads, written in turn.** One sync less for each change. But if the newer one rots, the shelf quietly goes back
   to an old label, which an old drop would match, or to being open.
4. **Two heads, both written each time, one after the other.** Chosen. It costs three syncs for a change that happens a
   few times in a shelf's life, and the scrub restores one rotten copy from the other.

A new packing list is written where it does not overwrite the old one. A rotten slot is rebuilt in a scratch file and copied over only
once it matches its root, so a lying helper cannot turn one bad cell into a bad slot.

## How we know
`shelf/power_test.go` takes a shelf through eleven steps on a disk in memory, on which each unsynced page ends up old, new, torn or garbage.
The power fails before every write and sync. The step is then ordered again, and the power fails at every write of that too: 18,938 power
cuts, in 3 s. A second test kills the process first, which leaves its writes in the page cache.

To see that the tests can fail, each of seven precautions was taken out in turn:

| taken out | caught by power loss | by a kill, then power loss |
|---|---|---|
| the sync before an upload is confirmed | yes | yes |
| the sync of the folder after a shelf is made | yes | yes |
| the syncs before each copy of the head | yes | yes |
| sparing the old packing list | yes | yes |
| writing last the copy of the head that is in force | yes | no |
| the sync before the first copy of a new label | no | yes |
| the sync of the folder when an order is repeated | no | yes |

The last two matter only to a process that finds its predecessor's unsynced work, and takes it for done.

**The bug that they found:** a slot's header is good for one position only, and the scratch file had the slot at position 0.
Every in-place repair of a slot that still had its header wrote a slot that could not be opened.

## No descriptors, no cache
An open descriptor would go on passing challenges for a shelf that has been deleted, until the next restart. So each use
opens the file and reads its head afresh. With 1,000 shelves and a warm page cache, a host starts in 5 ms, has read every
head within 46 ms, and gives an inventory in 36 ms (three runs). The test's process, with a keeper's and an operator's
clients in it too, then had 9.6 MiB of anonymous memory and 21 open files. A cold disk was not measured.
