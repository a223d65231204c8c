# B2021: behind a proxy that buffers, an S3 upload slower than 64 KiB a second is dated late, so a sync can miss a rewrite

Status: open. Effect: wrong answer.

## How it showed
A model that checked changes to tests found it. `testDates` had held back a write of ten bytes for three seconds. The second fix of [B1501](b1501-copies-and-proxied-uploads-were-dated-late.md) made that 1 MiB, and the first case, put back, fails.
If the source is rewritten meanwhile at the same size, `aws s3 sync` would take the object for current (P195). That last step was not run.

## Cause
`startOf` dates a write back by no more than its body takes at 64 KiB a second. The front gets the same bytes from a writer whose clock is slow, and to date those back hides them from a sync between buckets.

## What was tried
Dating every write by its signature, and this bound. Each mends one of the two cases and breaks the other, and no rule on the request alone can mend both.
A proxy could say when the request began, or the front could learn a writer's clock from its other requests. Neither has been built.

## What to do
Have the proxy pass uploads on as they come: in nginx, `proxy_request_buffering off`.

## Tests
`TestProtocol/dates` in `s3/cmd/holdfast-s3` has the expected failure.
