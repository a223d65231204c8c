# B1445: an S3 front had no bound on its memory, and idle connections filled it

Status: fixed.

## How it showed
Parts of 128 KiB killed a front that had 2 GiB, 800 anonymous readers took 3.2 GiB, and 1,024 idle connections shut everyone out. Found by a model that tested S3, on real processes.

## Cause
Small parts stayed on the heap until their upload ended. Only connections were counted, and idle ones did not make way.

## Fix
Every request needs a turn of its kind until its answer is sent (`front/turns.go`), so readers cannot hold up writers. A connection that is in no request makes way after two seconds (`front/connections.go`).
Every part is stored before it is confirmed, and the parts of unfinished uploads are counted.

## Cost
A part of up to 128 KiB, as the last one often is, now takes a store of its own, and its padding counts against the quota. A budget for keeping some in memory would avoid that, with a second path to test.

## Tests
`TestAFrontAtItsBounds` in `s3/cmd/holdfast-s3`.
