# B5030: racing conditional deletes all won

Status: fixed.

## How it showed
A model that tested S3 sent eight DELETEs of one object, each with its ETag in `If-Match`. All got 204, against P83.

## Cause
`deletion` in the front passed over all conditions if the key was absent.

## Fix
A delete that expects an object, by its ETag, size or date, gets 404 `NoSuchKey` if there is none. In DeleteObjects that fails the whole request, as any failed condition does. One with no condition still gets 204.
A client that repeats such a delete after a lost answer now gets 404.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3`.
