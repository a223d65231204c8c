# B380: a backup that listed some of a group's files hid the rest in the trash

Status: fixed.

## How it showed
Found by a model that tested the fix to [B360](b360-trash-that-did-not-come-back.md), who wrote none of it. On real processes, four hosts left, the keepers that had sealed their groups were removed, the successors died,
and the catalog was restored from a backup that had only the first files of those groups. With the four running again, 10 and 12 of 20 files were `not_found` in two runs of three, and `host leave` told each host
that its folder could be deleted. With no keeper removed, all were repaired. With the keys revoked, 6 were `not_found`. With leaving hosts on 6f841ff, 14 were after a lost catalog, and
after a backup that had the groups empty, 4 still were once the hosts had been upgraded. Shelves that were never sealed showed it in a test, but in none of five real runs. That breaks P11, P16 and P42.

## Cause
Trash was compared with its group's list only if a current keeper had sealed it. Other trash was brought back instead, but only if its group was unknown or empty, and for an empty one only once.

## Fix
- Sealed trash from lost history is compared whoever sealed it, and whether or not its group is known (`extrasInTrash` in `recovery/trashed.go`). What it serves is recorded as unlisted, so it is read and kept. It is listed or rescued by the rules for any other shelf.
- Unsealed trash from lost history is brought back even if its group has files. If the call fails, the inventory is taken again. If the host refuses and the group is empty, each inventory asks again (`recovery/spares.go`).

## Cost
After a restore or a lost catalog, each unsealed shelf in the trash comes back once, and is handed over or purged again. A file that is found so may be both listed and rescued, and then takes its space twice: `status` counted up to 28 files for 20.
Junk that a removed key sealed, and that is still in the trash, is kept again after a lost catalog. [B382](b382-unsealed-trash-on-an-earlier-version.md) is left.

## Tests
`TestAFileInTheTrashIsFoundThoughABackupListsOnlyOthersOfItsGroup`, `TestAFileThatARemovedKeySealedIsReadFromTrashThatDoesNotComeBack` and `TestTrashOfAGroupThatABackupHasEmptyIsAskedForUntilItComesBack` in `keeper/tests/trash`.

## Attacked
By its author: in a rerun of each case above, and in one with 30 kills of the hosts and the keeper, every file was read. All were repaired but those under a revoked key ([B250](b250-revoked-while-hosts-were-away.md)).

By a model that wrote none of it, on real processes. With both heads overwritten in the trash of two hosts of four, after a restore and after a lost catalog, every file was repaired. So it was when the shelves had moved twice since the backup.
Trash with fewer than k sound heads was not tried. Three cases broke it: trash that was unreadable at first ([B470](b470-trash-that-was-unreadable-at-first.md)),
unsealed trash under a revoked label ([B471](b471-unsealed-trash-under-a-revoked-label.md)), and in a test, seats that moved before the first inventory ([B472](b472-seat-moved-before-the-first-inventory.md)).
