# B2616: after `name resume`, a file that was renamed into a lost part of the listing is under neither key

Status: open. Effect: wrong answer.

## How it showed
A model that tested the fix of [B2492](b2492-one-lost-leaf-hid-a-whole-name.md) copied a key through S3, deleted the source, and destroyed over n−k hosts of the leaf with the copy.
After the resume both keys were 404, though the file's own hosts all ran.

## Cause
That fix keeps every change that the other nodes show, and so the deletion. By reading, a resume used to go back to the last whole version, which had the old key.

## Why it is open
No fix was tried. Nothing that is left tells a rename from a deletion, and to keep no deletion would bring back files whose deletion was confirmed.
B2492's fix stays, since without it every key that was written after the whole version goes missing.

## What to do
The file is still under its old key in an earlier `NAME@N`.

## Test
`TestAResumeKeepsARenamedFileUnderOneOfItsKeys` in `internal/keeper` is expected to fail.
