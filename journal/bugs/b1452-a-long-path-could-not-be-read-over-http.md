# B1452: a long path could not be read through a gateway or an S3 front

Status: fixed.

## How it showed
A model that tested limits stored a path of 2,891 bytes of Chinese. The gateway answered 431, and the S3 front 400. Another saw one key of over 4,096 bytes fail the good files beside it.

## Cause
Both allowed 8 KiB of headers, and a URL takes three bytes for one. `put --name` left the check of a key to its version, which fails as a whole.

## Fix
The gateway's limit follows from `client.MaxKey`. It also takes only 200 lines, so that headers need no more memory than before. `put --name` fails a long key alone.
The front's limit follows from it too, and has room for the two keys of a copy. versitygw has no option for it, so the front reaches its server by reflection. That costs 24 KiB more for each connection.

## Tests
`TestHostileKeysStayInTheFolderAndAreOnlyTextToABrowser` and `TestAllThatANameTakesCanBeRestored` in `e2e`.
`TestAFrontAtItsBounds/long_keys` in `s3`, which also fails if a later versitygw renames that field.
