# B1130: a proof waited behind rebuilders at the disk, and cost an honest host a shelf

Status: fixed.

## How it showed
In a storm on 60 machines whose disks were capped at 150 operations a second, with a grace of 20 s, an ordinary host's proof was overdue, and its shelf was moved.

## Cause
Proofs went first on a host's link, but not on its disk. A challenge makes its reads one after the other, and each waited behind those of up to 80 rebuilders.

## Fix
Each kind of caller has a few turns at the disk (`host/diskturns.go`), so at most three rebuilders' reads are ahead of a proof's. See [hard disks](../hard-disks.md).

## Tests
`TestB1130ProofsGoAheadOfRebuildersAtTheDisk` in `host`.
