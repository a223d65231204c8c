# B2194: `put --name` sent again what S3 had uploaded in parts

Status: fixed.

## How it showed
A model that tested the clients found it on real processes. An unchanged file was charged twice, and its key lost its metadata (P175, P182).

## Cause
The file's hash was compared with the sum of the object's pieces.

## Fix
A file is compared piece by piece before it is sent, as `get` does it.

## Tests
`TestAPutIntoANameKnowsAFileThatWasUploadedInParts` in `internal/keeper/tests/names`.
