# B280: a file in the trash was lost if a backup of the catalog had its group empty

Status: fixed.

## How it showed
Found by a model that attacked the fixes of the admin's tools, and wrote none of them. On real processes, the keeper's disk was copied during a store. The file's four hosts later handed their shelves over
and were stopped, the successors died, and the copy was restored. With the four running again the file was `not_found`, and `host leave` told each that its folder could be deleted, in two runs of two.
With a copy from before the store, or no restore, it was repaired. That breaks P11, P16 and P42.

## Cause
The signed list of a shelf in the trash counted only if the catalog lacked its group altogether. And the trash of a group with no files was needed by nobody.

## Fix
A host's first inventory in each generation compares its trash with the lists too, and lists what a current keeper has signed for and the shelf serves (`recovery/trashed.go`).
Until then, the trash of a group that seems empty is not safe to delete (`report/account.go`).

## Cost
That inventory describes every shelf in the trash, with its list, and reads a stripe of each file that the catalog lacks. The owner of a stopped host that has trash of an empty group may be told to start it once more.

## Tests
`TestAFileInTheTrashIsListedThoughABackupHasItsGroupEmpty` in `keeper/tests/trash`.

## Attacked
By a model that wrote none of the fix, on real processes. With a backup that listed one of the group's ten files, and the four hosts back one at a time, all ten were repaired, the empty one too.
Files were lost if the shelves had no current keeper's list and their hosts were leaving, or if their labels were revoked: [B360](b360-trash-that-did-not-come-back.md).
