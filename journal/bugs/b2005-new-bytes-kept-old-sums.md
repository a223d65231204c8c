# B2005: a Go program's new bytes kept the ETag and checksum of the old

Status: fixed.

## How it showed
A model that tested names found it on real processes. A program replaced an object's content, and kept its attributes. boto3 could not read it, and a stale `If-Match` won (P187).

## Cause
Only the MD5 was renewed, and only in an object that had itself been read from the name.

## Fix
New bytes inherit neither sum, from the object that was read or from the one that they replace. A date is still kept as it is given (P212).

## Tests
`TestNewBytesDoNotInheritTheSumsOfTheOld` in `internal/keeper/tests/names`.
