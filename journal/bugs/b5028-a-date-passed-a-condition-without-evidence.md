# B5028: a date gave a false 304, and passed `If-Unmodified-Since`, after a mirror or a resume

Status: fixed.

## How it showed
A model that tested S3 found it, on real processes. A reader polled a key with `curl -z`, and downloaded the old bytes while a mirror ran. After the mirror it got 304 for good, and a PUT with that date in `If-Unmodified-Since` overwrote the mirror's file.
After `name resume` had brought back an earlier object, a reader of the lost one got 304 too.

## Cause
The front took any date after a row's own for proof that nothing had changed. But a row is dated when it is staged, which may be hours before its commit, and a resume keeps the rows' dates.

## Fix
`Object.UnchangedSince` is the one rule, for the front's reads, writes and copies, and for the gateway. A date passes if it is the object's own and no earlier object's, or if the client had seen that row in a committed version before the date.
A client remembers when it first saw each of the last 65,536 rows that it looked up. A row counts as new after a resume. `If-Unmodified-Since` used to pass for a date that two objects shared, and no longer does.
An answer of 200 is dated after the date that was asked about, since curl and wget drop any other.

## What it cost
- A date that is not the object's `Last-Modified` gets 200 or 412 from a front that had not seen the object by then. A poller downloads once or twice more. A writer must send `Last-Modified`, or an ETag.
- An object that replaced another within a second passes no condition on its own date.
- HTTP cannot tell `Last-Modified` from the time of a download. So a reader that sends the latter still gets 304, if it downloaded the old object in the very second that the new one is dated.

## Tests
`TestAnswersThatToolsActOn` and `testDates` in `s3/cmd/holdfast-s3`, and `TestARowThatAResumeBringsBackCountsAsChanged`. Two checks in `TestProtocol` expected a shared date to pass `If-Unmodified-Since`. One now expects 412, and the other has dates that differ.
