# B640: a purged file gave up its room while `untrash` was moving its slot

Status: fixed.

## How it showed
Shown on real processes by a model that followed a lead from the attack on B442's fix, which caused it. A host with `--space 28MiB` and slow syncs had a purged slot of 15 MiB, whose file was renamed to be two days old.
During `untrash`, an operator stored a file that needed the room. The slot never came back, the trash was empty, and a part of the slot stayed on the shelf (P31). Without the store it came back.

## Cause
A file that is past its first day gives way to any upload. That also held for one whose slot was moving in pieces, and the move then failed at its next rename.

## Fix
A file of purged slots is not removed, and does not count as free room, while its slots are being moved in either direction (`trashed.beginMove`).

## Cost
A store that needs that room is refused, as it would be once the slot is back.

## Tests
`TestAPurgedSlotKeepsItsRoomWhileItIsMovedBack` in `host/shelf`. On real processes, the case that showed the bug refused the store and brought the slot back.

## Attacked
By a model that did not write it, on real processes, with a purged slot past its first day. The slot came back whole with four stores at once during the move (the two that fitted were taken),
after a kill in the move with stores waiting, and after six seconds of a full disk with a store waiting. It was lost when renames failed while the disk had room for a store: [B705](b705-old-trash-gives-way-after-a-failed-untrash.md).
