# B1404: a request that the front did not understand was taken for a plain write

Status: fixed.

## How it showed
`Content-Range`, an empty copy source and `PUT ?uploads` cut or emptied a key. CopyObject ignored a range. Found by a model that tested S3, on real processes.

## Cause
The front listed what it refused.

## Fix
A table lists what each operation understands. Any other `x-amz-` header, condition, range, or parameter of a write is refused. So a harmless new `x-amz-` header must be added to it.

## Tests
`TestProtocol`, under `whole`.
