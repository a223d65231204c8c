# B5121: `rclone move --checksum` into a bucket with no term can leave only a temporary copy

Status: partly fixed. Effect: loss.

## How it showed
A model that tested S3 stored a file for a term, and then ran `rclone move` of the same file through a front with no `--keep`, to keep it for good.
rclone found the same size and MD5, and tried to set the date by a copy, which was refused. It deleted the local file all the same, and exited 0. After the term no copy was left.

## Cause
The front showed a temporary object just like a permanent one, and rclone decides from that alone.

## Fix
A front that has no term for a bucket shows a temporary object there with the ETag of an upload in parts, and without the metadata `mtime` and `md5chksum` (`asShown`). rclone then cannot match the file, and stores it again, for good.
To store the bytes again at the copy would not do: rclone deletes its file even if that copy fails, and sends none if the dates match.

It costs this: such an object has different ETags at fronts with and without the term, and rclone restores it without its date from the latter.

## What is left
Under `--checksum` or `--size-only`, rclone compares only sizes if it has no MD5. Its requests are then those of any reader.
So the front could stop it only by giving a false size or MD5, which fails downloads, or by hiding or refusing a live object, which breaks P90 for those who read what `put --keep --name` has stored.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3`, which has an expected failure for what is left.
