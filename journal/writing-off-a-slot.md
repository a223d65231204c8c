# Writing off a wrongly encoded slot

- **Problem.** A wrongly encoded slot can never be rebuilt, so repair must be able to give it up. It did so on three rebuilders' word, and
  24 keys with no disk took 74 of 138 lost seats with empty shelves while `status` was green. Also, 4,000 miscoded files of 8 bytes made
  every rebuild of their group time out, and its ten honest files were lost.
- **Options.** Count more rebuilders' votes, or have the keeper read the file.
- **Choice.** The keeper reads the file, once for all seats, and a rebuild makes the other files first.
- **Figure.** The 24 keys got no seat of 135. With the 4,000 files, 17 hosts left one by one, one rebuild left holes, and all ten honest
  files could be read (one run each).

## What the keeper can prove
Any k slots of a rightly encoded file give the other n−k. So the keeper reads k proved slots, encodes them again, and compares all n roots
(`gather/encoding.go`). No host can make a sound file fail that, since each block is checked against the root as it comes. The keeper holds
one batch of 2 MiB, reads at 100 Mbit/s, and runs four checks at most.

| what to write off | |
|---|---|
| the slot that the rebuilder failed, seat by seat | 24 checks of one file, and each new host first fails at it again |
| the whole file | simplest. But one flipped bit in an honest client's parity would then end the repair of a readable file |
| nothing, but accept any rebuilder's hole once the file is known to be miscoded | rests on a stranger's word again |
| **the slots that differ from the true encoding** | needs k slots that give the content ID. We try [many choices of k](bugs/b16-two-wrong-slots.md). If none gives the content, all n are written off |

Only the last was built. Rebuilders are told the written-off slots, and neither make them nor read them to make others. They still copy one
from a holder that is leaving, so that it can hand its shelf over. A seat whose slots are all written off is vacated, and its shelf stays
until a purge.

The same check judges the rebuilder. If the keeper could make a slot that the host called a hole, the host is backed off, and has one
attempt to fill the hole before another takes the seat. The keeper checks one reported file, then two, then four, and stops at a step that
finds none miscoded. So a false report costs it the reading of one file.

**A wrong step.** At first "gives the content" meant the content ID alone. A file of 8 bytes is nearly all padding, so k slots with a wrong
one among them could pass, and the right slots were then the ones that differed. A test that drew its sources at random failed now and then,
with 17 slots written off where 2 were wrong. The padding must be zeros too.

## A miscoded file must not delay the rest of its shelf
A slot that fails its root has a lying helper or a bad encoding, and telling which took three round trips a file, in turn. We did not batch
that step, as one large miscoded file would still cost many times its bytes. Instead the step has a time limit: an eighth of the grace for
spot checks of helpers that catch no liar, and a quarter for rebuilding from proved blocks, which comes last. Slots that are still not made
become holes, and the keeper's check is batched. With a grace of 5 s, round trips of 100 ms and 10 Mbit/s, in simulated time:

| beside one honest file | before | now |
|---|---|---|
| 200 miscoded files of 8 bytes | 41 to 42 s | under 10 s, which is all that the test asks |
| one of 6 MiB | 12 to 17 s | likewise |

A rebuild that has made nothing has no limit, or a large file with a helper that lies only now and then could never be rebuilt. It reports
the files that it suspects while it runs, so the keeper checks them even if it abandons the move.

A group's margin, the number of slots that it can still lose, used to drop by one for every shelf with a hole. One unrecoverable file then
kept its group at the head of the queue, and kept any holder of holes from being replaced. It is now the margin of the weakest file that can
still be saved.

## A lost copy of a file that was stored again
A lost file that was stored again had its old copy rebuilt once a grace for ever. For a time that copy was written off too, once another with the
same root had proved all n slots. That [lost files](bugs/b06-only-copy-retired.md), so such a copy is now only counted apart. A copy with a write-off is
never taken for a duplicate.

A host reports a listed slot that it lacks as damage, for ever, and the keeper used to order an in-place repair twice in a deadline to see
whether there was more. It now asks which slots are damaged.

## What is left
- A write-off is never undone, except by a lost catalog.
- A file with many wrong slots may be written off whole although k are right.
- An operator with a few 4 GiB miscoded files can keep a keeper's four checks busy. Other groups' holes are then counted, and wait.
