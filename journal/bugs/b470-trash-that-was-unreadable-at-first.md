# B470: trash that was unreadable at a host's first inventory was never compared again

Status: fixed.

## How it showed
Found by a model that tested the fix to [B380](b380-trash-of-a-group-that-a-backup-lists.md), who wrote none of it. On real processes, four hosts left, their successors died, and the catalog was restored from a backup that had 8 of 20 files.
The four came back without permission to open the files in their trash, which was put right 24 s later. The other 12 files stayed `not_found`, and each host was called safe to switch off, in two runs of two.
With readable trash, all 20 were repaired. That breaks P11, P16 and P42.

## Cause
Most trash is compared with the lists only at a host's first inventory in a generation. A refusal does not fail that inventory, and was not remembered, so the host counted as heard.
Unsealed trash names its files only once it is brought back. A host that refused that, as one with a read-only disk does, was not asked again.

## Fix
Once the catalog has gone back, an inventory saves in the host's record which shelves of its trash it could neither read nor bring back (`recovery/trashed.go`). So it outlasts a restart and a change of keeper. While a shelf is there:
- each inventory asks for it again, and the host does not count as heard;
- it stays in the trash, and its host is not safe to switch off;
- `status` warns, and if k hosts have such trash, an unknown file is `unavailable`, even after an earlier `end-wait`.

An `end-wait` that is run while k hosts have such trash counts them as unheard, and lifts that last condition until the catalog next goes back. Nothing shows that the trash is real, so k free keys could otherwise
withhold `not_found` for ever. The files are then denied on the admin's word, as those of a host that is off are ([B55](b55-the-admins-word.md)), and come back when the trash can be read.

## Cost
A host's record has a new field of up to 16 shelves, and the admin's word has one too. A keeper of an earlier version ignores both, and drops them when it writes those records.
After a restore, a file in the trash that can never be read keeps its room, and its host from leaving, until the volunteer deletes it. That host has an inventory every half grace.
Free keys can make the admin run `end-wait` once more after each restore.

## Tests
In `keeper/tests/trash`, `TestTrashThatCouldNotBeReadAtFirstIsComparedOnceItCan`, for sealed, unsealed and read-only trash, and `TestUnreadTrashOutlastsARestartAndTheAdminsWord`. Each case fails without the fix.
A second model checked the changed test. All three cases fail if a host's unread trash is ignored.

## Attacked
By its author. On real processes two hosts came back without permission to open their trash, and the keeper was restarted. The file was `unavailable`, where it had been `not_found`, and was read once they could open it.

A model that wrote none of it ran that case with one keeper and with three, of which each was killed in turn. The file stayed `unavailable`, no host was called safe, and the file was read once the trash could be.
With a backup that did not know the group, the file was `not_found` ([B610](b610-unread-trash-of-an-unknown-group.md)).
