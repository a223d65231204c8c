# B935: the S3 server forgets its unfinished multipart uploads when it restarts

Status: open. Effect: requests.

## How it showed
By design: see [the S3 front](../the-s3-front.md). `TestProtocol/refused` shows that another front answers `NoSuchUpload`.

## Cause
Each large part is stored in the swarm, but only the memory of one front lists the parts of an upload. No key is promised before the upload is completed, so nothing acknowledged is lost.
Keeping the list in a name would cost a version for each part. The client could carry it instead, if a part's ETag named the stored file. But S3's clients expect that ETag to be the part's MD5.

## What was tried
A front was built whose parts' ETags also named their stored files. On real processes aws-cli and rclone each completed an upload through it, so those two do not need the MD5.
Resuming from such ETags was not built. A new front could not know that an upload had been aborted or completed, so a late Complete could overwrite a later write. That is worse than this bug.

## Proposed as a limit
A model that did not write this argument tried to break it, by reading. It holds. The bug stays open, since it names a possible fix, though that is a new feature.

To go on, a new front must know the upload's parts, the bytes of those that waited in `TMPDIR`, and whether it was aborted or completed. Those spools have no names, so that a crash leaves no key on the disk.
All three would need a durable record of uploads, shared by all fronts, which is a new feature. No acknowledged object is at stake.

## What a user sees
A multipart upload fails with `NoSuchUpload` if its front restarts, or if its requests go to different fronts. Begin it again, through one front. The parts already stored still count against the quota.
