# B185: keepers that kept restarting never ended a recovery scan

Status: fixed.

## How it showed
Found by the simulator: seed 656 at e5fe1d7 broke `repaired`. The catalog had found that it was behind, and its only etcd member then restarted every 200 seconds.
Shelves were rebuilt, but none got its seat for 38 minutes, until the restarts stopped. Nothing was dropped either, and `end-wait` is refused during a scan.

## Cause
No seat changes hands during a scan. A scan after lost writes lasts a grace at least, and four if some host does not show its shelves. That time was
counted in memory, so each restart began it again. [B11](b11-repairs-waited-for-the-scan.md) had mended this only for the start of rebuilds.

## Fix
Scans that follow each other closely share their four graces (`Scan.limit` in `keeper/view`). The generation's record already had the dates. The time begins
again when the catalog finds that it is behind once more, and each scan still lasts a fifth of a grace, unless its hosts are heard sooner.
While a wait is not over, "closely" is within a deadline, and no longer within two graces.

## Cost
After 20 minutes of restarts, a host that takes over a minute to show its shelves may find that a seat which the catalog had forgotten has been filled.
Its shelf is then handed over as usual. A second loss of the catalog within a deadline of the first starts rebuilds without the grace's wait, if the first wait was not over.

## Tests
`TestAScanEndsThoughNoKeeperRunsForTheWholeOfIt` in `keeper/tests/recovery/repair_during_scan_test.go`. Both cases fail without the fix. Seed 656 passed with it.

## Attacked
A model that tested repair, and wrote none of the code, used processes: a lone keeper's disk was put back to an older copy, a host was killed, and the keeper was then killed every two thirds of a grace. Every file was whole again after 4.3 graces,
and no look-up said `not_found`. The test fails with either half of the fix taken out. Seed 656 was not run again.
