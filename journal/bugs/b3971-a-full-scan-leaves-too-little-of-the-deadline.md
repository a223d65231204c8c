# B3971: a loss just before a lost catalog is repaired late, if the free hosts lie or are slow

Status: open. Effect: repair.

## How it showed
Seed 9101122 of the simulator broke `repaired` (P4) at 10d1855b, by 50 s, and seed 9302104 at 5007672d, by 37 s. The files stayed readable.

## Cause
From the traces. In the first a host died, and three minutes later a mark that a stolen key had signed began a recovery scan. That took the 20 minutes that P37 allows, most likely since one host was very slow.
No seat moves in a scan. Of the two hosts that then rebuilt the shelf, one was a liar. The other was that slow host: its first move timed out, and its second took four minutes.
In the second a liar's shelf was found lost after 13 minutes, just before such a scan. The keepers kept restarting, and the one honest free host was slow. It got no order in the scan until it was prompt again.
Each wait is within its own bound, and nothing bounds their sum. See also [B1311](b1311-restarts-and-a-scan-add-up.md).

## Tests
`TestALossJustBeforeALostCatalogIsRepairedInTimeOnASlowHost` in `internal/keeper/tests/repair` is expected to fail. It has no liar among the free hosts: the only one answers two minutes late, and the catalog is lost 18 minutes after the shelf.

## Known issue
A loss just before a lost or restored catalog can be repaired some minutes late, if few sound hosts are free.
