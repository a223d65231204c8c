# B2021: behind a proxy that buffers, a slow S3 upload is dated late if its front has just restarted, so a sync can miss a rewrite

Status: fixed.

## How it showed
A model that checked changes to tests found it. `testDates` had held back a write of ten bytes for three seconds. The second fix of [B1501](b1501-copies-and-proxied-uploads-were-dated-late.md) made that 1 MiB, and the first case, put back, fails.
If the source is rewritten meanwhile at the same size, `aws s3 sync` would take the object for current (P195). That last step was not run.

## Cause
`startOf` dated a write back by no more than its body takes at 64 KiB a second. The front gets the same bytes from a writer whose clock is slow, and to date those back hides them from a sync between buckets.
Dating every write by its signature, and that bound, each mend one of the two cases and break the other.

## Fix
A write is dated by its signature, or by its arrival if that is earlier. The sender dates its files by the same clock, so its own sync is right behind any proxy, and no date rests on a front's memory. `clocks.go` is gone.

## Cost
A slow clock dates its own writes early, by 15 minutes at most, as an older signature is refused. That widens [B2740](b2740-a-mirror-can-miss-an-overwrite.md), which right clocks show too. Our wrong guess was that some date is right for every sync.

## The first fix
A proxy does not hold back a request with no body, so the age of its signature shows its sender's clock. A sync begins with one: its listing.
The front keeps each sender's least lag of the last day (`front/clocks.go`), and dates an upload back by whatever age that does not explain.
It first kept the latest, and a model that tested the fix showed that a paused front then blamed the sender's clock.
A sender is an address, the forwarded addresses and the first word of `User-Agent`. One that this front has had no such request from keeps the old bound.

## What the first fix left
If an upload is all that a front ever sees of a sender, a slow clock and a proxy give it the same bytes at the same time. The same goes for two senders that a proxy makes alike in every byte.
So send all of a sync's requests to one front, as multipart uploads need anyway.

We argued from this that no further fix was possible. A model that wrote none of it reopened the bug, for two reasons.
- A front that restarts after a sync's listing has forgotten its reading (P9).
- A front can ask for more. If it refuses an upload that is in doubt, the retry is signed just after a time that it knows, which shows the clock. To send the body twice is only a cost.

Also, by the least lag, a clock that was set back has its uploads dated too early for a day, which 0.1.0 did not do.
We tried letting two like readings replace the least (6c224b8d), and undid that. A model that tested it showed that a proxy's steady delay of 4 s gives the same readings.
An upload was then dated late, and `aws s3 sync` left a key with its old bytes, in both of two runs.

## The attempt at refusing
A patch answered 503 once to an upload whose signature is two seconds old, and dated the retry from that refusal. We ran it on real processes, with boto3 holding each upload for three seconds.
- With retries, the upload was dated from before its retry began, as it should be. It took twice as long.
- With none, it failed, where 0.1.0 stores it.
- The next upload of that key, a minute later, was taken for the retry, and dated 58 s before it began. Nothing that all clients send marks a retry.

So it trades one wrong date for another, and fails uploads too. It was not kept.
Saving the readings beside the config has not been tried. It would mend only a restart on the same writable disk.

## Tests
`TestInterruptedWrites/date_across_a_restart` and `TestProtocol/dates` in `s3/cmd/holdfast-s3`. Three assertions that wanted a slow clock corrected gave way to one that holds slow, fast and right clocks to the rule.
