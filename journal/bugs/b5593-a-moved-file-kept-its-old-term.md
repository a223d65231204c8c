# B5593: `rclone move` of an unchanged file deletes it, and its object keeps the old end

Status: partly fixed. Effect: loss.

## How it showed
A model that tested the clients moved a file to a bucket with a term, wrote it again with the same bytes, and moved it again near the end of that term. rclone exited 0, and 14 s later no copy was left (P557, P671). It takes no flag and no fault.

## Cause
If the MD5s match, rclone only sets the object's date, by a copy onto its own key. A copy ended with its source. If the dates match too, it sends nothing.

## Fix
In a bucket with a term, a copy onto a temporary object's own key stores the bytes again, for a whole term. That mends the move of a file that was written again, and so has a new date. A model that tested S3 could not break it.

| option | why not |
|---|---|
| Refuse the copy | rclone deletes its file all the same |
| Hide the MD5, so that rclone sends the file | `copy --checksum` would go by the size alone, and skip a file that has changed |
| Never let a temporary object match | A sync that is resumed would store everything again, and spend the day's allowance |

P564 was: "An S3 copy of a temporary object ends with its source, and gets 400 in a bucket with no term. A copy in parts stores the bytes again." Its last sentence is now: "A copy in parts, or onto its own key in a bucket with a term, stores the bytes again."

## Cost
Such a copy reads and stores the object, counts against the allowance, and may get its 200 before its result. An object that was stored in parts gets a new ETag.

## What is left
The object keeps its old end, and rclone deletes the file, in these cases. Use a new prefix each day.
- The file has the object's date too, or the move has `--checksum` or `--size-only`. rclone then sends no write.
- The copy fails, as when the allowance is spent. rclone reports that, but deletes the file.

## A fix that was undone
Once under half of the term was left, rclone's signed HEAD had a false date, so that it sent the copy for an unchanged file too. That [destroyed sound data](b5700-false-dates-made-rclone-destroy-sound-data.md). The code is in [the patch](../unmerged/b5700-attempt.patch).

## Tests
`TestAFileThatIsMovedAgainBeginsANewTerm` in `s3/cmd/holdfast-s3`, which has an expected failure for a file with the same date.
