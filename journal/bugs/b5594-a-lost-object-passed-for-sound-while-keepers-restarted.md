# B5594: while keepers restarted, a plain `rclone move` deleted the last copy of a lost object

Status: fixed.

## How it showed
A model that tested the clients killed three of a group's four hosts, and moved the last copies in again while three keepers were restarted in turn. In 3 of 4 runs rclone stored nothing for some files, deleted them and exited 0 (P671).

## Cause
[B5125](b5125-rclone-takes-a-lost-object-for-its-file.md)'s fix acted only on the state `lost`. For a grace after a restart, keepers call such a file `unavailable` now and then. The front took that, and no answer at all, for a sound object.

## Fix
rclone is shown an object as it is only if the keepers have just said that every piece can be read (`lostPiece`). Other clients still get another ETag only for a loss, since their conditions would fail on a passing doubt.

## Cost
While an object's hosts are away, or its pieces cannot all be checked within 3 s, rclone sends its file again, or downloads it again. Before 1.68 it does not download one whose MD5 is known.
A later one is told no MD5 in that HEAD, so by reading, `--checksum` then goes by the size for an object that was sent in parts, until the next run.

The script held in 3 of 3 runs.

## Tests
`testCopyOfLostObject` in `s3/cmd/holdfast-s3`.
