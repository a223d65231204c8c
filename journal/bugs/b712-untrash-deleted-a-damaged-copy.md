# B712: `untrash` deleted a damaged copy that had the pages which its slot lacked

Status: fixed.

## How it showed
Found on real processes by a model that tested [B643](b643-untrash-deleted-a-whole-copy.md)'s fix. A crash in a purge left a slot both on its shelf and in the trash, and each was then damaged in a different page.
After `untrash` the slot was still damaged, and the copy was gone.

## Cause
A copy that could not repair its slot counted as brought back.

## Fix
Its file stays in the trash for the rest of its time, as any other damaged one does (`errStillDamaged` in `shelf/purged.go`). The file's other slots come back.

## Cost
That file keeps its room for a day to a week. The slot is still not made whole from the two: where they differ and neither has zeros, `untrash` does not search for the right page.

## Tests
`TestADamagedCopyOfADamagedSlotStaysInTheTrash` in `host/shelf` fails without the fix. The case was not run again on real processes.

## Attacked
By a model that did not write it, on real processes. With the slot and its copy each damaged in a different page (four ways), the copy stayed in the trash. A whole copy still repaired its slot.
A sound copy is still deleted if a read of it fails while it goes to an empty place: [B780](b780-a-passing-read-error-destroys-a-purged-slot.md).
