# B2740: a mirror that goes by size and date keeps the old bytes of an object that it copied during an overwrite

Status: limit.

## How it showed
A model ran `aws s3 sync` between two buckets during a multipart overwrite of the same size, with right clocks and no proxy. The next sync exited 0 and kept the old bytes.

## Cause
An object is dated from the start of its upload, as at Amazon. The mirror's copy of the old bytes is dated later, so it seems current.

## Why no fix is possible
Let a write last from t0 to t2, and let t1 lie between. If the uploader rewrites its file at t1, its next sync sends the file only if the object is dated before t1. If a mirror copies the old object at t1, its next sync copies
again only if the object is dated after t1. Both can happen to one write, and both tools read the same field of the same listing. We serve the uploader, whose bytes would otherwise never reach the archive.

- To refuse reads of a key while it is being overwritten would not do. No front knows of a write that a proxy still holds, and an abandoned upload would hide a stored object.
- To give a copy its source's date helps only a mirror that is one of our buckets. And a copy of an old object would then be missed by every mirror of its own bucket, at any time.

## What users see
A mirror that compares only sizes and dates can miss an overwrite of the same size. The window is the length of the upload, plus the lag of its sender's clock. The bucket has the right bytes, and the ETags differ.
Compare checksums, as `rclone sync --checksum` does, or use `holdfast get --name --replace`.

## Tests
`TestProtocol/mirror` in `s3/cmd/holdfast-s3` is an expected failure.

## The argument, checked
A second model tried three ways, by reading. It holds.
- **Give unsigned readers the date of the commit,** since they cannot be the uploader. That could help a stranger's mirror, and was not built. But a sync between two buckets signs as the uploader does.
- **Fail an overwrite if the old object was read meanwhile.** Reads need no keeper, so the writing front cannot know of them, and any reader could then block all overwrites.
- **Correct a slow clock.** Its files have the same slow dates, so its own sync would then miss a rewrite.
