# B1660: keepers cannot say where a file is while their catalog is both lost and full

Status: open. Effect: requests.

## How it showed
Found by the simulator: seeds 24120 and 50588 break `readable` (P3, P29). A client that asks only keepers waited 15 minutes for a file with nine sound slots. The judge [had excused that](../taking-back-excuses.md).

## Cause
Keepers answer from the catalog alone, and learn of a forgotten shelf only by writing it there. They could answer from what hosts have shown them. No fix has been tried.

## Tests
Expected failure: `TestALostCatalogThatIsFullStillSaysWhereAFileIs` in `internal/keeper`. The same test passes with room in the catalog.

## Known issue
Only a client with `WithKeepersOnly` was seen to fail, since others then ask the hosts. Make room as [the runbook](../../docs/runbook.md) says.
