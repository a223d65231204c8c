# B2401: a copy by `Change.From` gave new bytes the old checksum

Status: fixed.

## How it showed
A model that tested the Go package read an object, and copied it after an S3 client had replaced it. boto3 then refused the copy for its checksum.

## Cause
The copy took its source's present bytes and MD5, but kept the caller's `Checksum`.

## Fix
If the source has other bytes than the change came with, the checksum is dropped, unless the source has it too.

## Test
`TestACopyKeepsItsChecksumOnlyIfItsSourceIsUnchanged` in `internal/keeper/tests/names`.
