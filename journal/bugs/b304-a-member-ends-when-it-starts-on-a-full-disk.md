# B304: a member that was started on a disk that took no writes ended at once

Status: fixed.

## How it showed
Found by a model that tested B230's and B43's fixes, on real processes. A lone member was restarted while every write failed, by a limit on the size of files. It exited with status 1,
so no file could be read, and it did not come back with the disk (P3, P50). It showed in three runs of three. Hosts started under the same limit, and served their slots.

## Cause
A member writes its keys out for etcd at each start, and an error there ended the keeper. On a full tmpfs the write gets back the block that it has just freed, which hid this.
We expect a disk that is over its quota, or into its reserved blocks, to refuse it; that was not run.

## Fix
That error is a failure of etcd like any other (`quorum/node.go`). The keeper answers from its saved catalog, says why it has no session, and starts itself again once the disk works.

## Cost
A member whose etcd folder has the wrong owner keeps starting itself again, and says why, where it exited.

## Tests
`TestAMemberThatCannotWriteAsItStartsFailsWithoutEndingItsKeeper` in `keeper/catalog/quorum` fails without the fix. With it, the first case read every file, and stored again once the limit was lifted.

## Attacked
A second model started one member of three with etcd's folder read-only, under load. It kept starting itself again, no store or read failed, and `status` had no warning once the folder was writable.
With the whole folder read-only, a keeper still exited: see [B370](b370-no-keeper-on-a-read-only-disk.md).
A model that wrote none of the fix had the calls on etcd's own files fail for the first three seconds of a lone member. The keeper crashed (B392), or lost its catalog (B390, B391).
