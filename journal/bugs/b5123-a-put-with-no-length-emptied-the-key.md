# B5123: a PUT with no length emptied the key

Status: fixed.

## How it showed
A model that tested S3 sent a body to a presigned URL with neither `Content-Length` nor chunks. It got 200, and the key had no bytes.

## Cause
The HTTP server takes a missing length for zero, and an unsigned payload has no hash to fail.

## Fix
PutObject and UploadPart get 411 if the request came with no length.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3`.
