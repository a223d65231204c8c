# B1660: keepers could not say where a file was while their catalog was both lost and full

Status: fixed.

## How it showed
Found by the simulator: seeds 24120 and 50588 break `readable` (P3, P29). A client that asks only keepers waited 15 minutes for a file with nine sound slots. The judge [had excused that](../taking-back-excuses.md).

## Cause
Keepers answered from the catalog alone, and learn of a forgotten host or shelf only by writing it there.

## Fix
While the catalog is full, a keeper asks the hosts whose shelves are not on record, including those whose joins it could not write (`keeper/lookup/askhosts.go`).
At first it did so only for unknown files. Seed 50588 then still failed, since its files were listed and their seats had moved. It now also asks for a reader that has failed once.

## Cost
In that state a look-up makes one call to each such host. One look-up does so at a time.

## Tests
`TestALostCatalogThatIsFullStillSaysWhereAFileIs` in `internal/keeper/tests/recovery`, and both seeds.
