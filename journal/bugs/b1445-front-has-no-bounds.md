# B1445: an S3 front has no bound on its memory, and idle connections fill it

Status: open. Effect: requests.

## How it showed
Parts of 128 KiB killed a front that had 2 GiB, and 1,024 idle connections shut everyone out. Found by a model that tested S3, on real processes.

## Cause
Small parts stay on the heap until their upload ends. Only connections are counted, and idle ones do not make way. No fix has been tried.

## Known issue
An S3 front can run out of memory on parts of 128 KiB or less, or on hundreds of readers. Idle connections can shut others out. Use larger parts, and a proxy that limits connections.

## Tests
`TestIdleConnectionsShutNobodyOut` is an expected failure. It does not measure memory.
