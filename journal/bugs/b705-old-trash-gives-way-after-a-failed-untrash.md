# B705: old trash can give way while `untrash` waits to try again

Status: open.

## How it showed
Shown on real processes by a tester of B640's fix, whose entry names this as a cost. A host with `--space 28MiB` had a purged slot of 15 MiB, whose file was renamed to be two days old.
In the middle of `untrash`, its renames failed with ENOSPC for eight seconds, and an operator stored files that needed the room. In two runs of two, the slot never came back, and 3 to 5 MiB of it stayed on the shelf.
Without the stores, the host tried again and brought it back. P31 lets a file of that age give way, but not that `untrash` leaves half of it.

## Cause
`trashed.beginMove` guards a file only during one try. The host tries again about once a second, and meanwhile the file is ordinary old trash.

## Fix
None was written, for lack of time to test it.

*Left to try:* keep any file whose name says that it is in transit, until its week is over. On a full disk, or if its shelf is missing, that holds room which a repair may need.

## Cost
None.

## Tests
Expected failure: `TestAPurgedSlotKeepsItsRoomAfterItsMoveHasFailed` in `host/shelf`.

## Attacked
There is no fix to attack.

## Known issue
If a disk error interrupts `untrash` of a large slot that was purged over a day ago, a store that needs the room can delete that slot before the host's next try. A damaged part of it then stays on the shelf until a purge.
It takes a nearly full host. Hold off stores until `untrash` is done, or store that file again.
