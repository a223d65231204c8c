# B510: a lone member deleted a catalog that it could not read for a minute

Status: fixed.

## How it showed
Noted as a cost of [B390](b390-a-passing-read-error-counted-as-damage.md), and shown by a test with real etcd. Reads of a lone member's database failed for longer than its wait. It founded an empty catalog, and deleted the old one, which was sound.
Files come back from the shelves, but bans and usage were lost for good.

## Cause
A member cannot tell an error that lasts from one that will pass, and must start on a damaged disk (P76). It deleted the old data after every start, whether or not it had read it all.

## Fix
A lone member moves data that it could not read to `data/etcd/damaged` (`swap` in `quorum/disk.go`). The runbook says how to go back to it.

## Cost
That copy takes room until the admin deletes it, or a later one replaces it. The member still starts without what it could not read, and `not_found` then waits for the admin.

## Tests
`TestALoneMemberKeepsACopyOfWhatItCouldNotRead` in `keeper/catalog/quorum` fails without the fix.
A second model checked the change to `disk_test.go`, which only passes the new argument.

## Attacked
By a model that wrote none of the fix, on real processes. Reads of a lone member's files failed until it started without them. The copy was kept, and outlasted a restart.
After six more stores, the runbook's way back denied no file, and all eleven were whole. A nearly full disk was not tried.
