# B5125: `rclone move --checksum` deletes the last copy of an object that the network has lost

Status: partly fixed. Effect: loss.

## How it showed
A model that tested S3 damaged a permanent object until `stat` said `lost`, and then sent its file again with `rclone move`. The object was listed and its HEAD was 200, so rclone stored nothing, deleted the file and exited 0.

## Cause
The front described an object from its row alone.

## Fix
For a signed HEAD the front asks the keepers about the object's stored files. If one is lost, it shows the object as in [B5121](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md), and rclone sends the file again.
That costs each signed HEAD a report from the keepers for each piece, and up to 3 s. It first had no limit, and a model that tested it waited 49 s while a keeper was paused.

## What is left
Under `--checksum` or `--size-only`, rclone goes by the listing alone. To mark lost objects there, every listing would have to ask the keepers about every row, and read the list of each file in parts. That has not been tried, and would not stop `--size-only`.
An object whose hosts are only away is shown as it is, and so is one whose lost piece is not found in time.

## Tests
`testCopyOfLostObject` in `s3/cmd/holdfast-s3`, which has an expected failure for what is left, and `TestAHeadDoesNotWaitForEveryPieceWhileAKeeperIsSilent`.
