# B1502: `wget -N` stayed stale, and the gateway spliced, after a slow upload replaced a quick one

Status: fixed.

## How it showed
A model that tested the fixes to S3 found it on real processes. An upload began, another object was put and downloaded, and the upload then ended (P21, P164, P195). The half about `wget` came with the fix of B1416.

## Cause
The key's date went back. Only the front's conditions used the time at which it was written.

## Fix
The gateway dates an object by that time. So does the front, in an answer to an `If-Modified-Since` that is no earlier than the object's own date.
Never letting the date go back would be simpler, but brings B1416 back beside a second writer.

## Tests
`TestProtocol/dates`, and `TestHostileKeysStayInTheFolderAndAreOnlyTextToABrowser` in `e2e`.
