# B1452: an S3 front cannot serve a path whose URL has over 8 KiB

Status: partly fixed. Effect: requests.

## How it showed
A model that tested limits stored a path of 2,891 bytes of Chinese. The gateway answered 431, and the S3 front 400. Another saw one key of over 4,096 bytes fail the good files beside it.

## Cause
Both allowed 8 KiB of headers, and a URL takes three bytes for one. `put --name` left the check of a key to its version, which fails as a whole.

## Fix
The gateway's limit follows from `client.MaxKey`. It also takes only 200 lines, so that headers need no more memory than before. `put --name` fails a long key alone.

## Tests
`TestHostileKeysStayInTheFolderAndAreOnlyTextToABrowser` and `TestAllThatANameTakesCanBeRestored` in `e2e`.

## What is left
Only the gateway and `put` are mended. An S3 front still limits headers to 8 KiB, so it cannot serve the longest keys. versitygw fixes that size, and has no option for it.
Every key that S3 itself allows, of up to 1,024 bytes, can be read. Use the gateway or `get --name` for longer ones. `TestAFrontAtItsBounds/long_keys` is expected to fail.
