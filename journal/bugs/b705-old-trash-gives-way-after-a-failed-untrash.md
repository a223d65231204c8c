# B705: old trash can give way while `untrash` waits to try again

Status: fixed.

## How it showed
Shown on real processes by a model that tested B640's fix, whose entry names this as a cost. A host with `--space 28MiB` had a purged slot of 15 MiB, whose file was renamed to be two days old.
In the middle of `untrash`, its renames failed with ENOSPC for eight seconds, and an operator stored files that needed the room. In two runs of two, the slot never came back, and 3 to 5 MiB of it stayed on the shelf.
Without the stores, the host tried again and brought it back. P31 lets a file of that age give way, but not that `untrash` leaves half of it.

## Cause
`trashed.beginMove` guards a file only during one try. The host tries again about once a second, and meanwhile the file is ordinary old trash.

## Fix
A file whose move has ended in an error keeps its room until its week is over (`trashed.awaitsMove`).

## Cost
Such a file may hold room for up to a week that a store or a repair needs, even if no further try comes. The host forgets this at a restart, but then ends the move first, or fails at it again.

## Tests
`TestAPurgedSlotKeepsItsRoomAfterItsMoveHasFailed` in `host/shelf` fails without the fix, and `TestAPurgedSlotWhoseMoveHasFailedGoesAfterItsWeek` checks the limit.
On real processes, the case that showed the bug brought the slot back.
A second model compared the first with the expected failure that it replaced. It has the same fault, and now also wants the upload refused and the slot back.

## Attacked
By a model that did not write it, on real processes. Writes, syncs or truncations failed with `EIO` in the middle of `untrash`, and three stores then needed the room. They were refused, and the slot came back at the next `untrash`,
also if the host was killed and the errors kept it from ending the move. The host did not try again by itself ([B780](b780-a-passing-read-error-destroys-a-purged-slot.md)).
If a restart left the whole slot in the trash, a store took its room (two runs of two), as P31 allows after a day. No half of a slot was left.
