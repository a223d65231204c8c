# Packing lists follow the shelves, and only grow

- **Problem.** A dead keeper's group was sealed once, from whichever shelves had answered. A file that only the others held was never
  listed, so it was `not_found`.
- **Options.** Wait longer before sealing; close shelves before reading them; ask all keepers at each miss; let lists grow, and record the
  rest in the catalog.
- **Choice.** The last. Every inventory records what a host keeps beyond the lists, and a file that k shelves prove joins its list at any time.
- **Figure.** With a copy of the keepers running beside the real ones, 30 of 185 acknowledged files were lost in three runs. Now none of 244
  is, and each has 24 good slots.

## How we knew
Reviewing models lost files in two ways with nobody lying: by restoring a snapshot of a keeper and k hosts, and by rehearsing a restore, which ran
a copy of the keepers beside the real ones. A third fault, one stray shelf after a lost catalog, turned `not_found` off for good, since
any orphan (an open group whose keeper has died) made every miss uncertain. A fourth left orphans unrepaired while the catalog might be
incomplete. All four came from treating the seal as final, which made sealing a decision that had to be right.

Hosts now keep whatever they have proved, so a short list frees nothing. That alone leaves a file that nobody can find or repair.

## Options
| option | why not |
|---|---|
| seal only once the catalog is known to be complete | a group with k hosts gone for good is never repaired, and no wait helps against a live copy |
| close every shelf before listing it | it still lost files in a model that tries every order of events |
| keep what hosts show in each keeper's memory | a host has one keeper, a look-up goes to any, and a restart forgets. Each miss would ask all keepers |
| ask a group's n shelves whenever one shows something new | a liar with 600 shelves costs 14,400 calls an inventory. It is kept only for when the record is full, for eight groups at a time |
| one record for each group | n hosts race to rewrite it, and it is hard to bound by host |
| **one record for each host, and proofs once k shelves agree** | chosen. One write at most for an inventory, and none when nothing has changed |

None of the others was built. The record rests on the host's word, since a host that invents a file can also prove it. So the record only
prevents a `not_found`, and tells readers where to try. Each host may have 64 places recorded, and up to 8,192 from a shared 131,072. A
host's record expires a week after the host is gone.

**A list grows by being sealed again.** The group goes back from indexed to sealed, with the whole list in etcd. The step that indexes any
sealed group then takes the list to every shelf and every keeper's index. The seats that lack the new files get holes in the same write, so
no challenge can ask for them. A move that was ordered with the shorter list goes on, and takes its seat with holes. Calling it off would
let k liars stop a group's repair by adding a file at a time.

The old code for recovering a dead keeper's group had four thresholds, two timers and a second set of calls to the shelves. An orphan is now
sealed with its committed files, and that is all.

## What we measured
48 hosts, 8 of 24, a deadline of 30 s, and the copy running for 45 s while an operator stores. One run each; the figures from before are the
model's.

| the copy | lost before | lost now |
|---|---|---|
| one keeper | 15 of 72 | 0 of 87 |
| three keepers, an old backup | 8 of 62 | 0 of 74 |
| three keepers, a fresh copy | 7 of 51 | 0 of 83 |

Two deadlines after the copy stopped, `status` had no lost slot and no warning.

## Wrong guesses
- **That every seat which has not proved a new file should get a hole.** A host that stalls on proofs then had nothing to prove, so it was
  never challenged. In the simulator it was asked to repair its shelf four times, and the slot took 36 minutes to heal. A holder that claims
  a file and gives no answer is now challenged for that file.
- **That the record would follow a handover by itself.** The old host's next inventory removed the file from the record up to a period
  before the successor's inventory added it, and the file was `not_found` in between. The successor's inventory is now taken first.
- **That a host's mark could be asked for after each inventory,** to notice a second catalog. A stranger whose inventory always fails was
  then asked every second, in the one ping whose reply may be large. It is asked once a period, and when a host refuses a seal.
- **That the mirror could take changes as it always had.** By reading: the indexing of a list and its growth, in one batch of changes, would
  have dropped the new list, and a look-up between the two could have missed a file that was in both lists.

## What it costs
- A store that failed after k hosts had proved it is listed and repaired, though nobody was told that it is stored.
- A file on fewer than k shelves, or one whose offset another file has, is served but not repaired. `status` names it if it may have been
  acknowledged.
- While a copy of the keepers runs, each catalog keeps finding that it is behind the other, and repairs may wait for up to half of the time.
