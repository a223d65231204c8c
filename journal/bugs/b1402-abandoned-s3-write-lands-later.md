# B1402: an S3 write whose caller had gone landed over a later one

Status: fixed.

## How it showed
A cancelled `aws s3 cp` replaced an object that was confirmed after it. A paused front replayed old puts and deletes. Found by a model that tested S3, on real processes.

## Cause
Nothing asked whether the caller still waited. `Name.Apply` also kept a cancelled write in later tries of its batch.

## Fix
At every try, after the head is read, the front asks the kernel whether the connection is closed. The commit is conditional on that head. A late part is dropped likewise.
The body's store goes on, so that a retry finds it stored. A caller that closes its sending half counts as gone.

Behind nginx, one of two fronts was paused at spread times in puts and deletes, and a later write went through the other:

| nginx | later writes undone, of pauses that caught a request: before | after |
|---|---|---|
| buffering requests | 23 of 32 | 0 of 37 |
| streaming, with keep-alive | 30 of 41 | 0 of 42 |
| `proxy_ignore_client_abort on` | 6 of 6 | 6 of 6 |

The last row is what remains: where no close arrives, the front cannot know. Only `If-Match` helps there.
In one other run after the fix, pauses caught nothing after the 18th, as if that front or nginx had ended. Its log was not kept, and the cause is unknown.

## Tests
`TestInterruptedWrites` and `TestACancelledWriteDoesNotLandOnALaterOne`.
