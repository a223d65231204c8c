# B93: the drill's judge excuses a revoked key too widely

Status: open.

## How it showed
A second reader wrote three records in which a revoked key was let in, and the judge passed all: disks that are lost one at a time, over three deadlines; disks that were lost before the
revocation was confirmed; and a keeper with an empty disk that admits the key while every host is down. This is a fault of the check of P62 and P72. The product has not been seen to do any of them.

## Cause
`allForgot` in `verdict/stores.go` excuses the key once every node has lost its disk at some time since the revocation, or is down. The reason for the excuse holds only if
no node could have passed the revocation on in between.

## What was tried
There was no time for a fix.

*Left to try:* follow which nodes know of the revocation, moment by moment, and excuse the key only once none does.

## Cost
None.

## Tests
Expected failure: `TestDisksThatAreLostOneAtATimeExcuseNoRevokedKey`, in `internal/drill/verdict`.

## Known issue
This is a gap in the tests: `drill promises` and `make sim` would not notice a revocation that was forgotten while nodes lost their disks one after another. The product has not been seen to
forget one. After a loss of many disks, check that a revoked key is still refused.
