# B5125: `rclone move` with `--checksum`, `--update` or some other flags deletes the last copy of an object that the network has lost

Status: open. Effect: loss.

## How it showed
A model that tested S3 damaged a permanent object until `stat` said `lost`, and then sent its file again with `rclone move`. The object was listed and its HEAD was 200, so rclone stored nothing, deleted the file and exited 0.

## Cause
The front described an object from its row alone.

## What is mended: a move with no flag
For a signed HEAD the front asks the keepers about the object's stored files. If one is lost, it shows the object as in [B5121](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md), and rclone sends the file again.
That costs each signed HEAD a report from the keepers for each piece, and up to 3 s. It first had no limit, and a model that tested it waited 49 s while a keeper was paused.

## What is left
Under `--checksum` or `--size-only`, rclone goes by the listing alone. It stores nothing, deletes the file and exits 0.
`--update`, `--use-server-modtime` and `--refresh-times` also delete the file and store nothing, for [the same reasons](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md#what-is-left), though the last two may exit 1.
A false date mended those three in part, but not `--update` with `--use-server-modtime`, and [it was undone](b5700-false-dates-made-rclone-destroy-sound-data.md).
An object that the keepers call unavailable, or whose lost piece is not found in time, is shown as it is: see [B5594](b5594-a-lost-object-passed-for-sound-while-keepers-restarted.md).
What is mended also causes [B5360](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md).

## A fix that was undone: listings that ask the keepers
A signed listing asked the keepers which rows might be lost, 512 stored files in a new call, `/v1/lost`, and gave those an ETag that is no MD5. rclone then sent a HEAD, which had [a made-up MD5](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md#a-fix-that-was-undone-a-made-up-md5), and `move --checksum` stored the file again.
A signed page of 1,000 stored files took 19 ms where it had taken 10. A model that tested S3 found the following, each with the earlier front as its control.
- `--checksum` now also took the object for different in a restore. rclone 1.73's `copy --checksum --inplace` downloaded the lost object over the last good copy, and destroyed it: seen once, with the cutoff for several streams lowered to 1 MiB. The earlier front left the file alone.
- An older rclone always downloads in place, so it had to be refused, and [that refusal emptied folders](b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md#a-fix-that-was-undone-409-for-an-old-rclone).
- With 0, 1 or 2 of 3 keepers upgraded, 14 of 14 signed listings got 500, against P75. The first keeper's refusal of the unknown call was final.

It could not have stopped `--size-only` either. The code is in [the patch](../unmerged/b5121-b5125-b5360-attempt.patch), and the same scripts show none of this now.

[B5121's options](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md#what-else-could-be-done) for a listing hold here too. A page could be failed for rclone alone, and need not keep every signed client from it, but that is the refusal which was undone.

## Proposed as a limit, for `--checksum` and `--size-only`
[B5121's argument](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md#proposed-as-a-limit-for---checksum-and---size-only) holds here: under either flag, a move and a restore send the same requests, and act on one comparison.
If the object matches, the move deletes the last copy. If it does not, a restore in place destroys that copy, and a sync deletes it if the key is left out. A refusal keeps rclone from the sound objects on the page.

## Tests
`testCopyOfLostObject` in `s3/cmd/holdfast-s3`, which has an expected failure for what is left, and `TestAHeadDoesNotWaitForEveryPieceWhileAKeeperIsSilent`.
