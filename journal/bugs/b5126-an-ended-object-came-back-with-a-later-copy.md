# B5126: an ended object came back when its bytes were stored under another key

Status: fixed.

## How it showed
A model that tested the fix of [B5020](b5020-an-ended-object-was-still-listed.md) found it. It let one day's snapshot end, and stored the next, which shared a file with it.
The first day was listed again with only that file, and `aws s3 sync` restored it so, with exit 0.

## Cause
The keepers counted any copy with the row's ID, term and root, whenever it was stored.

## Fix
A row does not name its group, so only dates can tell its own copy from a later one. A copy does not count if its group was opened over 1/16 of a term after the row was written.
That applies only once both the keeper's date and the asker's are past the row's end. So one wrong clock disowns no copy, and the row's own copy still ends by the catalog's clock.

## What it cost
- If a writer's clock is behind both of those by over 1/16 of a term, its object is absent from the end that it was told, which is earlier than a whole term. No bytes are dropped for that.
- An S3 copy is written later than its bytes were stored. So a store in between can keep it for up to half a term longer.

## Tests
`keeper/tests/terms/later_copy_test.go`.
