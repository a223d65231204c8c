# B5593: `rclone move` of a file with unchanged bytes deleted it, and its object kept the old end

Status: fixed.

## How it showed
A model that tested the clients moved a file to a bucket with a term, wrote it again with the same bytes, and moved it again near the end of that term. rclone exited 0, and 14 s later no copy was left (P557, P671). It takes no flag and no fault.

## Cause
If the MD5s match, rclone only sets the object's date, by a copy onto its own key. A copy ended with its source. If the dates match too, it sends nothing.

## Fix
In a bucket with a term, a copy onto a temporary object's own key stores the bytes again, for a whole term.
And once under half of the term is left, which is the least that any store is acknowledged with, rclone's signed HEAD has [a date that no file has](b5590-a-restored-file-was-moved-back-and-lost.md), so it sends that copy for an unchanged file too.
An rclone before 1.68 is then also told the class GLACIER, and sends the file itself.

| option | why not |
|---|---|
| Refuse the copy | rclone deletes its file all the same |
| Hide the MD5, so that rclone sends the file | `copy --checksum` would go by the size alone, and skip a file that has changed |
| Never let a temporary object match | A sync that is resumed would store everything again, and spend the day's allowance |

P564 was: "An S3 copy of a temporary object ends with its source, and gets 400 in a bucket with no term. A copy in parts stores the bytes again." Its last sentence is now: "A copy in parts, or onto its own key, stores the bytes again."

## Cost
Such a copy reads and stores the object, counts against the allowance, and may get its 200 before its result. An object that was stored in parts gets a new ETag.
In the second half of a term, a restore by rclone gives files dates that are up to a minute early, and downloads again an object of which no MD5 is known.
An unchanged file that is moved in the first half keeps the old end. From 1.68 on, rclone also deletes the file if that copy fails, as it does in [B5121](b5121-rclone-takes-a-temporary-object-for-a-permanent-one.md), which stays open for this too.

## Tests
`TestAFileThatIsMovedAgainBeginsANewTerm` in `s3/cmd/holdfast-s3`.
