# B1453: a repeated Complete denied a stored upload

Status: fixed.

## How it showed
After one lost answer, `aws s3 cp` failed with `NoSuchUpload`. Found by a model that tested S3, on real processes.

## Cause
The front forgot an upload as soon as it was completed.

## Fix
It remembers the answer for a day, or until it needs the room, and gives it again without writing.

## Tests
`TestProtocol`, under `again`.
