# B611: a passing read error made `host leave` call a needed host safe to delete

Status: fixed.

## How it showed
Found by a model that tested the fix to [B600](b600-safe-to-switch-off-with-a-holes-only-slot.md), on real processes, in two runs of two. In that bug's case, the leaving host was running, and reads of its trash failed with `EIO` for some seconds.
`host leave` said that its folder could be deleted, and deleting it lost a file (P42, P11). Where the folder was kept, the file healed as soon as the errors had passed.

## Cause
The keeper reads a seat's holes from the trash, and takes a piece of length zero for one that the host lacks. A host sent that for any error.

## Fix
The keeper's read is marked `Strict`. A host breaks off its reply to such a read at an error of the disk, so the shelf counts as needed (`sendSpan` in `gather/serve.go`). Other reads are as before.

## Cost
One more field in a read. A host of an earlier version ignores it, and can still be called safe during such errors.
While a file is lost, a host whose trash has a lasting bad sector at that file's slot is not called safe.

## Tests
`TestTrashIsNeededForAHoleUntilItsHostSaysThatItLacksTheSlotToo` in `keeper/tests/trash` now has such errors, and fails without the fix. In the model's case `host leave` now exits 1, and the file heals.
A second model checked that the test only gained a step. Both its cases fail if the read is not `Strict`.

## Attacked
By a model that wrote none of it, on real processes. It did not break it. The host was not called safe while all reads but each thread's first failed with `EIO`, or while opening the trash failed with `EMFILE`, and the file healed afterwards.
With errors from `stat`, and with a slot of which the first 60% had rotted, the file healed before the host was called safe. A host whose slot had rotted altogether was called safe, as it should be, and so was one of the previous release.
