# B2072: names and S3 stop if half of a small network's hosts return at once with empty disks

Status: open. Effect: requests.

## How it showed
A model that tested the fixes emptied three of six hosts at once, at 2 of 6, on real processes (P10, P17, P286, P290). The keeper was never touched.
In both runs all hosts were `good`, but after the deadline `ls NAME` still exited with 4, and an S3 put got 503. Names went on if the hosts kept their disks, or were emptied 8 s apart.
`status` is not sure, and gives no warning. The error speaks of a new network, and `end-wait` says to start three hosts that are running.
`end-wait --yes` ends it, but the catalog then counts as lost: names need a resume, and `not_found` is gone for good.

It is a regression from 779d6422, which held in both of its runs.

## Cause
It is the cost of the fix of [B1907](b1907-emptied-witnesses-still-vouched.md). From reading: `CanTestify` counts a witness only if it has a tally, and `awaitsTestimony` gives it none until enough witnesses vouch for the catalog, which needs those same hosts.
That fix stays, since to deny an acknowledged file is worse than to refuse a request. No fix of this bug has been tried.

## Tests
Expected failure: `TestNamesGoOnAfterHalfOfTheHostsReturnAtOnce` in `internal/keeper`. In its control the hosts keep their disks.
