# B2192: `put --name` dated a file late, so a sync missed its rewrite

Status: fixed.

## How it showed
A model that tested the clients found it on real processes. A small file was rewritten while it waited for its version. Each later `aws s3 sync` sent nothing (P182, P195).

## Cause
The object was dated when its version was made.

## Fix
It is dated from just before the file is read, as an S3 upload is from its start.

## Tests
`TestAPutIntoANameDatesAFileFromBeforeItWasRead` in `internal/keeper/tests/names`.
