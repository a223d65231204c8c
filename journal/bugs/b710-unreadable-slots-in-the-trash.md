# B710: read errors in only the slots of a trashed shelf made a file `not_found`

Status: fixed.

## How it showed
A developer followed a lead from [B671](b671-read-errors-made-trash-count-as-lost.md), on real processes. The catalog was restored from a backup that lacked a file, and the admin ran `end-wait`.
Then k hosts came back with the file's last slots in their trash. They could read each shelf's head and list, and every read of a slot failed with `EIO`. The file stayed `not_found` (P11, P16).
It stayed so after the errors had passed, and the hosts were called safe to switch off (P42). With a backup that lacked the whole group, the file was not denied. The unsealed case showed only in a test.

## Cause
A sealed shelf in the trash counts only for the files that it serves, and a host sent nothing for a piece that it could not read, as it does for one that it lacks.
An unsealed shelf is brought back, and then names only the slots that its host can read.

## Fix
- Reads of the trash are strict, so they break off at an error of the disk (`ReadSpare` in `keeper/recovery`). `purge --absent` takes such a file as unanswered.
- A host says in a shelf's description if an error of the disk hides some of its files (`Shelf.HidesFiles`).

In both cases the keeper records the shelf as unread, as in [B470](b470-trash-that-was-unreadable-at-first.md). The files that the shelf does show still count.

## Cost
After a restore, a shelf with lasting bad sectors in a forgotten file's slot keeps its room in the trash, and its host from leaving, until the volunteer deletes it. k such hosts make the admin run `end-wait` once more.
A description has a new field, which a host of an earlier version never sets, and takes one more read of the shelf's head and list.

## Tests
`TestTrashThatCouldNotBeReadAtFirstIsComparedOnceItCan` in `keeper/tests/trash` has three more cases. The two with bad slots were seen to fail without the fix.
On real processes the file is now `unavailable`, with the warning, and is read once the errors have passed.
A second model found the old cases unchanged, and saw each of the three new ones fail when its part of the fix was undone.

## Attacked
By a model that did not write it, on real processes. The file was `unavailable` or was read with errors in only the bodies of the slots, in the log, in one page of the list, or in the slots of an unsealed shelf, and also with errors in the slots on hosts of the previous release.
Errors in the log and list together made it `not_found` ([B781](b781-an-unreadable-log-hides-a-forgotten-file.md)). A lasting error in the list started an endless loop ([B783](b783-an-unreadable-list-is-brought-back-for-ever.md)).
`purge --absent` took an error on a shelf with a seat for a loss ([B782](b782-read-errors-on-seats-have-a-file-struck-out.md)).

In 14 runs of about three minutes under load, any number of hosts had passing errors in reads, writes and syncs, among kills, leaves, purges, and restored and lost catalogs. Three runs had hosts of the previous release,
and in six a host was erased once it was called safe. No acknowledged file was `not_found`, and all were whole at the end.
