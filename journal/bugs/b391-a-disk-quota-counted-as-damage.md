# B391: a disk quota that was met as etcd started cost a lone member its catalog

Status: fixed.

## How it showed
Found by a model that tested B160's fix, on real processes. A lone member was restarted, and for three seconds `strace` made writes to etcd's log fail with "disk quota exceeded".
The member set its sound data aside, and founded an empty catalog, as in [B390](b390-a-passing-read-error-counted-as-damage.md). With no error it kept its catalog.

## Cause
Whatever made etcd give up as it started counted as damage, but for a short list of errors.

## Fix
No error of the operating system counts as damage there, since the files have just been written and checked (`blame` in `quorum/database.go`). That includes those of which bbolt keeps only the text.

## Cost
None.

## Tests
`TestAFullDiskIsNotTakenForADamagedOne` in `keeper/catalog/quorum` has the quota as a case, which fails without the fix. With it, the first case kept its catalog.

## Attacked
By another model, on real processes, with errors in syncs and seeks and a folder that was read-only as a lone member's etcd started, and with a quota on the founder of three. No catalog was set aside, and every file was read.
