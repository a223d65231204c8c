# B1525: `put --name` gave a file that changed the MD5 of other bytes

Status: fixed.

## How it showed
A model that tested the fix of B949 changed the end of a file through a memory map. The store exited 0, and rclone then called the object corrupt (P114, P182).

## Cause
The MD5 is worked out in a pass of its own, which nothing compared with the store.

## Fix
That pass also works out the content ID. If it differs, the file has changed.

## Tests
`TestAnUploadHasTheMD5OfTheBytesThatWereStored` in `e2e`.
