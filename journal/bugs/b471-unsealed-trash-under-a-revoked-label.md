# B471: files in unsealed trash under a revoked label were denied after a restore

Status: fixed.

## How it showed
Found by a model that tested the fix to [B380](b380-trash-of-a-group-that-a-backup-lists.md), who wrote none of it. On real processes, two hosts were off while their groups were sealed, and then came back and left. Four of five keepers were revoked,
the other holders died, and the catalog was restored from a backup that had those groups empty or in part. With the two running again, 4 to 7 files were `not_found` in four runs of seven.
With the keepers removed but not revoked, every file was read in two runs of two. That breaks P16.

## Cause
Only a shelf that has come out of the trash shows its files, unless it is sealed. One under a revoked label was brought back only if its group was unknown.

## Fix
It is also brought back if it has no list and its label is from lost history (`recovery/spares.go`). Its files are then read and warned of, as [B250](b250-revoked-while-hosts-were-away.md) says.

## Cost
A revoked label makes no spare, so nothing records that the shelf was asked for. It is asked for only until the host's first inventory in a generation ends. So it may come back again after all the keepers restart,
and is not asked for again if the host refused or could not read it then.

## Tests
`TestAFileInUnsealedTrashUnderARevokedLabelIsFoundThoughABackupListsOthers` in `keeper/tests/trash`.

## Attacked
Only by its author. In six reruns, every file was read.
