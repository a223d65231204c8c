# B643: `untrash` deleted the whole copy of a damaged slot

Status: fixed.

## How it showed
Found on real processes by a model that tested B591's fix. A host was killed after it had copied a slot to the trash, and before it had freed the slot. One page of the slot on the shelf was then overwritten.
After `untrash` the slot was still damaged, and the trash was empty. With the page zeroed instead, it came back whole.

## Cause
The copy was only tried laid over the shelf, whose bytes show wherever the copy has a zero. One byte in 256 of a whole copy is a zero, so wrong bytes showed through, and the copy was taken to be useless.

## Fix
The copy is first tried alone (`mergeIn` in `shelf/purged.go`).

## Cost
`untrash` may read the copy of a damaged slot once more.

## Tests
`TestAWholePurgedCopyReplacesASlotWithWrongBytes` in `host/shelf`. On real processes, the case that showed the bug brought the slot back whole.

## Attacked
By a model that did not write it, on real processes. A whole copy replaced a slot with wrong bytes in its body, at its start, at its end or throughout, with zeros at its start, or on a shelf that was cut short. A damaged copy did not harm a whole slot.
With the slot and its copy each damaged in a different page (four ways), the slot stayed damaged and the copy was deleted, though the two had every page between them. That takes a crash in a purge and two faults of the disk, and the copy is now kept ([B712](b712-untrash-deleted-a-damaged-copy.md)).
