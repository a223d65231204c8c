# B5590: `rclone move` deletes a file that it has restored from a temporary object, and does not store it for good

Status: open. Effect: loss.

## How it showed
A model that read rclone's source for [B5121](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md) found it, and showed it with 1.60 and 1.73 on real processes. It takes no flag and no fault.
To keep a temporary object for good, it ran `rclone copy` from a front with no term, and then `rclone move` back. The move stored nothing, deleted the file and exited 0.

## Cause
B5121's fix hid the metadata `mtime`. rclone then goes by `Last-Modified`, gives that date to the file that it restores, and later finds the two equal.

## What to do
Restore through a front that has the bucket's `--keep`, or move the file to another key.

## A fix that was undone
rclone's signed HEAD got an `mtime` that was 3 to 60 s before the true one, or in 1980 if there was none. The move then stored the file, unless it had `--use-server-modtime`.
But the object is sound, and rclone [deleted or overwrote it by that date](b5700-false-dates-made-rclone-destroy-sound-data.md). Every sync also downloaded it again, since a file that a restore would skip is one that a move would delete.
The code is in [the patch](../unmerged/b5700-attempt.patch).

## Not tried
A GET could keep the true `mtime`, which a restore would give to the file, while the HEAD hides it. That needs no false date, but every sync would again download the object, and before 1.63 over the good file.

## Tests
`testTemporaryAmongPermanent` in `s3/cmd/holdfast-s3` has an expected failure. It checks the answers that lead rclone there, and does not run rclone.
