# B5590: rclone deleted a file that it had restored from a temporary object, when it was to store that for good

Status: fixed.

## How it showed
A model that read rclone's source for [B5121](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md) found it, and showed it with 1.60 and 1.73 on real processes. It takes no flag and no fault.
To keep a temporary object for good, it ran `rclone copy` from a front with no term, and then `rclone move` back. The move stored nothing, deleted the file and exited 0. So did `move --update` of the original file.

## Cause
B5121's fix hid the metadata `mtime`. rclone then goes by `Last-Modified`, gives that date to the file that it restores, and later finds the two equal.

## Fix
rclone's signed HEAD of such an object, or of a lost one, gets an `mtime` that is 3 to 60 s before the true one, and another each time (`dateOfNoFile`). Both moves now store the file.
A model that tested the clients showed `--update` with an object that has no `mtime`. That is dated 1980, unless its MD5 is shown too, when a restore would give a file that date.
Copies to a bucket with a term and to one without, `check`, `sync`, `copy --checksum` and aws-cli's `cp` gave the right bytes afterwards.
Other clients get no such date: aws-cli would copy it, and [a move onto the same key](b5120-a-move-onto-itself-deleted-the-object.md) would then pass for a change.

## Cost
A signed `rclone sync` from a front that lacks the bucket's term downloads its temporary objects at every run. A file that a restore would skip is one that a move would delete, so that cannot be avoided. Give that front the term.

## Tests
`testTemporaryAmongPermanent` in `s3/cmd/holdfast-s3`.
