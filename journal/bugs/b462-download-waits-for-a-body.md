# B462: downloads that announced a body kept a gateway's turns

Status: fixed.

## How it showed
A stranger sent 200 requests for a file of five bytes. Each announced a body, and sent none. Another download then got 503. That breaks P12.
The fix of B421 caused this for small files: without its flush, the download came at once. Found by a model that tested that fix, and wrote none of the code.

## Cause
The server reads a request's body before it sends the first byte of the answer, for up to a minute. Since B421 a small file too is sent within its turn.

## Fix
A download that announces a body is answered with `Connection: close`, so the server does not wait for the body first. Behind 200 and 1,100 such requests, an upload and a download took 2 s and 4 s.

## Cost
Such a request's connection is not used again. Callers that read large files slowly can still take every turn, so a public gateway still needs a proxy that limits each address.

## Tests
`TestADownloadWaitsForNoBody`, in `internal/app/gateway`.

## Attacked
Only by its author, with the cases in B421. A download with a body of 9 kB came whole.
