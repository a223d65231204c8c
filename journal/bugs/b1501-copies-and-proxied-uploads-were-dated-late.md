# B1501: a sync kept stale bytes after a slow copy, or behind a proxy that buffers

Status: fixed.

## How it showed
A model that tested the fixes to S3 found it on real processes. `aws s3 sync` exited 0, and sent nothing, though the source had been rewritten (P195). The case of the copy came with the fixes of B1403 and B1415.

## Cause
A copy was dated at its commit, and an upload when the front got it. nginx passes an upload on only after its last byte.

## Fix
Every write is dated by its signed `X-Amz-Date`, unless it arrived before that (`startOf`). That is the clock with which its sender dates files, too. A presigned URL has no such header, and goes by its arrival.
A second model then showed that a writer's slow clock hid its write from a sync between buckets. So a write was dated back by no more than its body would take at 64 KiB a second, until [B2021](b2021-a-small-write-behind-a-proxy-is-dated-late.md) took that bound out.

## What is left
Any write from a slow clock is dated too early, so a mirror can miss it. The front gets just the same bytes from a proxy that held it back. That is the limit [B2740](b2740-a-mirror-can-miss-an-overwrite.md).

## Tests
`TestProtocol/dates` and `TestInterruptedWrites/date_of_a_slow_copy`.
