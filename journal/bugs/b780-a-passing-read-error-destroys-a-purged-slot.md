# B780: a passing read error in `purge` or `untrash` destroys a sound slot

Status: open.

## How it showed
Found on real processes by a tester of the fix to [B712](b712-untrash-deleted-a-damaged-copy.md). A host kept a whole unlisted slot, of 1.5 or 15 MiB. One sector gave `EIO` during `untrash`, or during the `purge` before it, and read well afterwards.
In four runs of four the slot came back damaged, the trash was empty, and a second `untrash` changed nothing (P31). Without the error it came back whole.
After `EIO` from a write, the host did not try again and logged nothing. The slot was still in the trash, or half moved, and a second `untrash` brought it back.

## Cause
`copyReadable` in `shelf/purged.go` takes an error of the disk for lost bytes, and writes zeros for the 64 KiB around it. The source is then freed.
`unpurge` takes any such error, even of a write, for a damaged file, so the host counts the order as obeyed.

## Fix
None was written, for lack of time to test one.

*Left to try:* fail the copy at an error of the disk. `untrash` would then keep the file. A purge could no longer free a slot with lasting bad sectors, so it needs some other way to do that.

## Cost
None.

## Tests
Expected failure: `TestAPassingReadErrorDestroysNoPurgedSlot` in `host/shelf`.

## Attacked
There is no fix to attack.

## Known issue
If a host's disk fails a read during `purge` or `untrash`, the purged slot comes back damaged, even if the error passes. If it fails a write, `untrash` stops on that host without a warning.
Only slots that the admin has purged are affected. Have failing disks mended before either command, and run `untrash` again afterwards.
