# B5125: `rclone move --size-only` deletes the last copy of an object that the network has lost

Status: partly fixed. Effect: loss.

## How it showed
A model that tested S3 damaged a permanent object until `stat` said `lost`, and then sent its file again with `rclone move`. The object was listed and its HEAD was 200, so rclone stored nothing, deleted the file and exited 0.

## Cause
The front described an object from its row alone.

## Fix
For a signed HEAD the front asks the keepers about the object's stored files. If one is lost, it shows the object as in [B5121](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md), and rclone sends the file again.
That costs each signed HEAD a report from the keepers for each piece, and up to 3 s. It first had no limit, and a model that tested it waited 49 s while a keeper was paused.

### Under `--checksum`
rclone then goes by the MD5 in a listing. So a signed listing asks the keepers which of its rows may be lost, 512 stored files in a call (`api.ScreenForLoss`), and lists those with an ETag that is no MD5.
rclone sends a HEAD for each, which decides as before, and has B5121's made-up MD5 if the object is lost. `If-Match` takes either ETag.
The keeper answers from memory. Rows that have no MD5 anyway are not asked about. The list of a file in parts is read once and kept, and a row whose list is not read within 5 s is left to the HEAD.

A signed page of 1,000 stored files took 19 ms where it had taken 10: medians of 60 each, in turn, on loopback and two busy cores. It has one more round trip for each 512 files. An unsigned page costs nothing more.
A signed listing fails if no keeper answers that call, so keepers must be upgraded before fronts.

rclone before 1.63 gets an error instead, whatever its flags: see [B5360](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md).

## What is left
- Under `--size-only`, rclone 1.63 and later compares the sizes in a listing, and asks nothing more. Points 1, 2 and 4 of [B5121's argument](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md#why-no-fix-seems-possible) hold here too.
  To leave the row out would have `rclone sync` from the bucket delete the last copy. To fail the page would work, but would keep every signed client from the sound objects in it.
- An object whose hosts are only away is shown as it is, and so is one whose lost piece is not found in time.

## Tests
`testCopyOfLostObject` in `s3/cmd/holdfast-s3`, which has an expected failure for what is left, `TestAnObjectThatHasLostAPartIsListedWithoutItsMD5` and `TestAHeadDoesNotWaitForEveryPieceWhileAKeeperIsSilent`.
