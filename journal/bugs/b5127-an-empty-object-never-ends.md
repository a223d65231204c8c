# B5127: an empty object in a bucket with a term never ends

Status: open. Effect: misleading.

## How it showed
A model that tested the fix of [B5020](b5020-an-ended-object-was-still-listed.md) found it. A snapshot with an empty `LOCK` or `_SUCCESS` stays listed after its term, with only that file.

## Cause
A term belongs to a row's stored pieces, and an empty object has none. So its row has no end, and the keepers have no file to be asked about.

## Fix
None has been tried. The row would need a field for its term, and a stored file whose end stands for its own.
An extent of no bytes would be the least change, but earlier releases refuse a listing that has one, and every reader of pieces assumes that there is none.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3` has an expected failure.
