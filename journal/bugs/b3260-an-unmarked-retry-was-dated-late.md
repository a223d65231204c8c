# B3260: with an old aws-cli, a sync can keep the old bytes of a file that is rewritten while its upload is retried

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that had not written [B3250](b3250-a-retried-upload-is-dated-late.md)'s fix ran its case with aws-cli 2.9.19, which is Debian 12's. A file of 3 MB was replaced while the hosts were paused.
Then the front was killed, or in another run the client's 60 s ran out. Both syncs exited 0, and the bucket kept the old bytes. With aws-cli 1.45 and a killed front it got the new ones.

## Cause
That release sends neither `Amz-Sdk-Invocation-Id` nor `Amz-Sdk-Request`. B3250 argued that nothing could then be done, but a retry has the same key and the same digest of its body.

## Fix
A PUT with no ID is known by its host, path, signed SHA-256 and `Content-MD5`. Its date is noted before anything can refuse it, and is forgotten once a status below 500 has gone to a caller that still waits.
The same PUT meanwhile gets that date, but at most 15 minutes early, since its sender may have given up long ago.
The notes are a table of fixed size in a file beside the config (`front/unanswered.go`), so they outlast a killed front. If that file cannot be made, the front warns and uses a temporary one.

## Options
| option | why not |
|---|---|
| Keep the notes in memory | It leaves the case that B3250 began with, a killed front |
| Date every unmarked write 15 minutes early for a while after a start | With no fault at all, a mirror would miss overwrites through any front that has just started |
| Never forget a note | Bytes that are written back after others would be dated before those |

## Cost
A sparse file of up to 2.5 MiB, and four small reads and writes of it for each such PUT, with no fsync. This was not timed. A PUT that repeats one that had failed may be dated early, which widens [B2740](b2740-a-mirror-can-miss-an-overwrite.md) for it.

## What is left
The first attempt's date is not known if it never arrived or went to another machine, if its body had no digest, if the front's machine lost power, or if the answer was lost on its way.
Nor is it if another PUT took its row of the 65,536, which anyone who floods the front can bring about. The retry is then dated as Amazon dates one.
The first four are [B3250](b3250-a-retried-upload-is-dated-late.md)'s limit. The last is not: a PUT takes its row before its signature is checked, so it needs no key. No fix has been tried.

## Tests
`TestARetryThatIsNotMarkedHasItsFirstAttemptsDate` in `s3/cmd/holdfast-s3`.

Expected failure: `TestAPutThatIsRefusedDoesNotTakeTheDateOfAnUnansweredOne` in `s3/internal/front`.

## Known issue
Use an aws-cli that marks its retries, such as 1.45, and do not rewrite files while they are being synced.
