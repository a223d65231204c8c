# B382: a leaving host of the earlier version keeps the files of its unsealed trash out of reach

Status: fixed.

## How it showed
Noted as a cost of [B360](b360-trash-that-did-not-come-back.md), and run by a model that tested that fix. On real processes, two hosts were off while their groups were sealed and repaired, and then came back and left. All the other holders died,
and the catalog was lost or restored. With the two running 6f841ff, 3 to 7 files were `unavailable` in three runs of three, and were repaired once the two were upgraded. In a test they are `not_found` after `end-wait`. That breaks P16 and P75.

## Cause
A host names the files of a shelf in its trash only if the shelf is sealed. Any other must come out of the trash, which that version refuses while it is leaving.

## Fix
[B380](b380-trash-of-a-group-that-a-backup-lists.md) has sealed trash read where it lies, and has unsealed trash asked for again while its group is unknown or empty.

The rest needed a host of 6f841ff, and that program no longer works with the keepers. Only the admin's `untrash` makes that version bring the shelf back, and a keeper cannot sign one, or use an old one again (P73).
Nor can it read the slots where they lie: a read names a file's offset and the start of its root, and those are just what the catalog has lost. So the fix can only be in the host, and every later version has it.
Since the fix of [B470](b470-trash-that-was-unreadable-at-first.md) the refusal is remembered: the shelf is asked for again, its host is not called safe to switch off, and `status` warns.

## Tests
`TestTrashOfAGroupThatABackupHasEmptyIsAskedForUntilItComesBack` in `keeper/tests/trash`: while hosts refuse to bring their trash back, the file is `unavailable`, and never `not_found`.
