# B442: a purge takes a host over its `--space` while it copies

Status: fixed.

## How it showed
Shown on real processes by a model that tested B371's fix, from its author's lead. A host with `--space 22MiB` had an unlisted slot of 15 MiB on a shelf with a seat. During `purge --yes` its folder
grew to 30 MiB, and was back at 15 when the command ended (P53). It went over in two runs of two, and not without `--yes`.

## Cause
Purged slots were all copied to the trash, and freed only once the copy was durable. No room was reserved for the copy, or a full host could never have been rid of them. `untrash` did the same in the other direction.

## Fix
Both copy at most half of the room that is kept back for upkeep, which is 2 MiB, before they free the original (`shelf/transit.go`). Small slots go in batches, each to a file of its own.
A large slot moves in pieces, and its file's name says how far it has come. It has no header on the shelf meanwhile, so it cannot be proved, and nothing frees it.
A move that a crash or an error cuts short is finished, into the trash, by the next start, purge or `untrash`.

A first version kept no count, and took each page from whichever file had it. Its test failed: a power cut can garble a page that is being freed.

## Cost
A sync of the file and one of the folder for each 2 MiB. A purge that fails may have done some of its slots. The trash has a new kind of name, which the previous release ignores:
going back just after a crash in a purge leaves that slot half moved until the next upgrade. Slots that it purged together still come back with a whole copy of each.

## Tests
`TestAPurgeAndItsUndoingStayWithinTheLimit` and `TestSlotsThatMoveInPiecesComeBackWhereverTheMoveIsCutShort` in `host/shelf`. The second cuts the power, or fails a write, at every call to the disk.
On a real file system, a slot of 15 MiB was purged and brought back under a limit of 22 MiB, and the folder never had over 17. The case was not run again on real processes.
A second model checked the test that replaced the expected failure. Its three cases fail with the fix undone.

## Attacked
By a model that wrote none of the fix, on real processes, with a slot of 15 MiB under `--space 24MiB`. The host was killed 91 times while the slot was in transit, in a purge or in `untrash`.
Its disk was filled 31 times, which stopped the move in 9. The slot came back whole every time, and the folder had at most 17 MiB when it was cut short.
A purge that was cut short and done again by the previous release could not be undone: [B591](b591-untrash-drops-half-of-a-slot-purged-twice.md), now fixed.

A file that was past its first day gave way to an upload while `untrash` was moving its slot: [B640](b640-trash-gave-way-while-untrash-moved-it.md), now fixed.
