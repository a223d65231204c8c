# B1403: a copy of a key onto itself undid a confirmed PUT

Status: fixed.

## How it showed
A PUT raced a change of metadata. Both got 200, and the key had the old bytes. Found by a model that tested S3, on real processes.

## Cause
The copy read its source in one version, and wrote it into a later one.

## Fix
Within a bucket, the source and its conditions are read in the version that the copy follows: see `Change.From`. Retrying in the front could starve beside a steady writer.

## Tests
`TestProtocol`, under `self`.
