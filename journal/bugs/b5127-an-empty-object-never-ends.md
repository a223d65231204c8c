# B5127: an empty object in a bucket with a term never ends

Status: fixed.

## How it showed
A model that tested the fix of [B5020](b5020-an-ended-object-was-still-listed.md) found it. A snapshot with an empty `LOCK` or `_SUCCESS` stays listed after its term, with only that file.

## Cause
A term belongs to a row's stored pieces, and an empty object has none. So its row has no end, and the keepers have no file to be asked about.

## Fix
With a term, an upload of no bytes stores the empty file for that term, and the row names it in a new field (`Row.Empty`). To the client that is a piece like any other, so listings, conditions, copies and `verify` need no case for it.
A read of it fetches nothing, so it asks the keepers once its date is past. `put --name --keep` gives empty files a term in the same way.

An extent of no bytes would have been less code, but earlier releases refuse a listing that has one. They skip the new field.

## Cost
Each empty object with a term is a store. An empty row of an earlier release has no term, and keeps none when it is written again, like any permanent row with the same bytes. So does a row that an earlier release has rewritten.

## Tests
`TestAnObjectThatHasEndedIsAbsent` in `s3/cmd/holdfast-s3`. On real processes, empty files from aws-cli, rclone and `put --name --keep` all left the listing, and the earlier front could list and read the bucket.
