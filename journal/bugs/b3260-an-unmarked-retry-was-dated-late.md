# B3260: with an old aws-cli, a sync could keep the old bytes of a file that is rewritten while its upload is retried

Status: fixed.

## How it showed
A model that had not written [B3250](b3250-a-retried-upload-is-dated-late.md)'s fix ran its case with aws-cli 2.9.19, which is Debian 12's. A file of 3 MB was replaced while the hosts were paused.
Then the front was killed, or in another run the client's 60 s ran out. Both syncs exited 0, and the bucket kept the old bytes. With aws-cli 1.45 and a killed front it got the new ones.

## Cause
That release sends neither `Amz-Sdk-Invocation-Id` nor `Amz-Sdk-Request`. B3250 argued that nothing could then be done, but a retry has the same key and the same digest of its body.

## Fix
A PUT with no ID is known by its host, path, signed SHA-256 and `Content-MD5`. Its date is noted before anything can refuse it, and is forgotten once a status below 500 has gone to a caller that still waits.
The same PUT meanwhile gets that date, but at most 15 minutes early, since its sender may have given up long ago.
The notes are a table of fixed size in a file beside the config (`front/unanswered.go`), so they outlast a killed front. If that file cannot be made, the front warns and uses a temporary one.

At first any PUT took a row, before its signature was checked, and two PUTs could want the same one. So a stranger's flood, or a busy front's own writes, lost a date.
Now only a PUT that is rightly signed is noted (`Credentials.haveSigned`), and it may have any of 16 rows.

## Options
| option | why not |
|---|---|
| Keep the notes in memory | It leaves the case that B3250 began with, a killed front |
| Date every unmarked write 15 minutes early for a while after a start | With no fault at all, a mirror would miss overwrites through any front that has just started |
| Never forget a note | Bytes that are written back after others would be dated before those |

## Cost
A sparse file of up to 2.5 MiB, and for each such PUT five small reads and writes of it, with no fsync, and a second check of its signature. This was not timed. A PUT that repeats one that had failed may be dated early, which widens [B2740](b2740-a-mirror-can-miss-an-overwrite.md) for it.

## Limits
The first attempt's date is not known if it never arrived or went to another machine, if its body had no digest, if the front's machine lost power, or if the answer was lost on its way. Those are [B3250](b3250-a-retried-upload-is-dated-late.md)'s limit.
The table has 65,536 rows. A PUT loses its row once 16 later ones of the operator's own, with the same 12 bits of digest, are unanswered too. That takes tens of thousands of failed PUTs before its retry.

## Tests
`TestARetryThatIsNotMarkedHasItsFirstAttemptsDate` in `s3/cmd/holdfast-s3`. `TestOnlyAPutThatIsRightlySignedIsNoted` and `TestAPutThatIsAnsweredDoesNotTakeTheDateOfAnUnansweredOne` in `s3/internal/front`.
