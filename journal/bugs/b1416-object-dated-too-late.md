# B1416: a sync never sent a file that was rewritten during its store

Status: fixed.

## How it showed
`aws s3 sync` exited 0, and the bucket kept the old file. Found by a model that tested S3, on real processes.

## Cause
The object was dated when its store ended.

## Fix
It is dated from its request, or from the creation of its upload. Dates can then go backwards, so its metadata records when it was written, and whether the object before may share its date.
That also ends a false 304 after two writes in one second, unless a delete came between them. `If-Unmodified-Since` still cannot tell those two apart.

## Tests
`TestProtocol`, under `dates`.
