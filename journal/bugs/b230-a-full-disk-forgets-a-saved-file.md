# B230: a keeper whose disk filled forgot a file that it had saved, once it was restarted

Status: fixed.

## How it showed
Found by the model that checked the promises, and wrote none of the code. A lone keeper acknowledged a file, its disk then filled, and it was restarted.
`get` said `unavailable` with every host running, until the disk had room. That breaks P3 and P50. It took an index whose next header needed a new block of the disk.

## Cause
When a group is sealed, its list enters the index and its entries leave the catalog. The saved copy of the catalog was written even when the index could not be synced.
It then had dropped the entries, and after a restart neither had the file. etcd does not start on a full disk, so the list could not be fetched again.

## Fix
Changes to the saved catalog are written only once the index has been synced after they were taken (`Catalog.flush`).

## Cost
While the index cannot be synced, the saved catalog stays as it was. A keeper that then starts without a quorum gives older hints.

## Tests
`TestAKeeperWhoseDiskFillsForgetsNoFileAtARestart` in `keeper/tests/keepers/failing_disks_test.go` fails without the fix. The first case, on real processes, failed in 3 runs of 3, and passed in 2 of 2 with it.

## Attacked
A model that wrote none of the fix filled the disks of real keepers before and during stores and restarts, and found B300, B301 and B304.
