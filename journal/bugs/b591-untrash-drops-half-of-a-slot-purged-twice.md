# B591: `untrash` deletes half of a slot whose purge the previous release finished

Status: fixed.

## How it showed
Found on real processes by a model that tested B442's fix, which caused it. A host was killed while it purged a slot of 15 MiB. It was started on the previous release, where the admin purged again, and then upgraded.
After `untrash` the slot was damaged and the trash was empty, in two runs of two. The runbook says that `untrash` brings back what was purged. Without the downgrade it did.

## Cause
The previous release ignores a file in transit, and purged what was left on the shelf. So each of two files had a part of the slot, and zeros for the rest.
`untrash` put the first back. It then took a place that was not empty for a slot that was there, and deleted the second.

## Fix
If the slot at that place is damaged, `untrash` lays the purged copy over it, apart from the copy's zeros. If the result passes the slot's check, it writes the pages that differ (`mergeIn` in `shelf/purged.go`).
The copy stays in the trash until the shelf is synced. If the two make no whole slot, the shelf is left as it is and the copy goes, as before.

## Cost
`untrash` reads a slot that is already at its place, and a damaged one three times. A part that the previous release purged comes back with a whole copy, as all of that release's purges do.

## Tests
`TestASlotThatWasPurgedInTwoPartsComesBackWhole` in `host/shelf`, with the files in either order. On real processes, the case that showed the bug brought the slot back whole.

## Attacked
By a model that wrote none of the fix, on real processes. A whole copy completed a slot with a page of zeros, but was deleted if that page had wrong bytes: [B643](b643-untrash-deleted-a-whole-copy.md), now fixed.
Seen in the code, and not run: of a slot in three parts, which takes two downgrades, the second part is deleted, since two parts make no whole slot.
