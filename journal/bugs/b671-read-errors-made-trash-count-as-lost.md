# B671: read errors made a host report its trash as lost

Status: fixed.

## How it showed
Found by a model that tested the fix to [B610](b610-unread-trash-of-an-unknown-group.md), on real processes, in three runs of three. The catalog was restored from a backup that lacked a file, and the admin ran `end-wait`.
Then k hosts came back with the file's last slots in their trash, of which every read failed with `EIO`. The file stayed `not_found`, and `status` did not warn of the trash (P11, P16), whether or not the backup knew the group.
Where they only lacked permission to open it, the file was `unavailable`.

## Cause
A host takes `EIO` for damage, and answers `not_found` for a shelf whose head is damaged. That is the safe side for a shelf with a seat, which is then rebuilt. But the keeper skips such a shelf in the trash, as one that has nothing.

## Fix
A host answers `unavailable` if an error of the disk kept it from opening a shelf in the trash, or from reading its head (`trashRefusal` in `host/trash.go`). The keeper then records the trash as unread, as in [B470](b470-trash-that-was-unreadable-at-first.md).

## Cost
After a restore, trash with lasting bad sectors under both copies of its head keeps its room, and its host from leaving, until the volunteer deletes it. A host of an earlier version answers as before.

## Tests
`TestTrashThatCouldNotBeReadAtFirstIsComparedOnceItCan` in `keeper/tests/trash` has two cases with such errors, which fail without the fix.
In the model's cases the file is now `unavailable`, and is read once the errors have passed.
A second model read the changed test. It only gained two cases.

## Attacked
By a model that wrote none of the fix, on real processes. The setting was as above, with sealed trash. Errors on the whole file did no harm once they had passed. Errors that hit only the slots, for a host's first 8 s, did.
In two runs of two the file was `not_found` after `end-wait`, `status` did not warn of the trash, both hosts were called safe to switch off, and with their folders deleted the file was lost.
`ReadSpare` took a slot that could not be read for one that is not there. With errors on the packing list alone, or on the head of a shelf outside the trash, the file was `not_found` only while they lasted (one or two runs each).
With errors in only the packing list, the file was read. With errors in only the slots, it was `not_found` ([B710](b710-unreadable-slots-in-the-trash.md)).
