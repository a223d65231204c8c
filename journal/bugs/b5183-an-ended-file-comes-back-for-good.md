# B5183: after a lost catalog, one old piece of an expired file can come back for good, and keep its host from leaving

Status: open. Effect: requests.

## How it showed
A model that tested the admin's commands found it on real processes, in three runs of three. One holder of a temporary file was away while its group was sealed, and handed its shelf over on its return. The term ended, and the keepers were restored.
Three terms later `status` still warned that the file was in no packing list. `purge` spared the shelf, `host leave` failed on its host, and a removed keeper's key could not be revoked (P396, P402, P234).
A sealed shelf did the same if its keeper's key had been revoked.

## Cause
That shelf lies in the trash for longer than those that end with the term. With no list that stands, `recoverGroup` (`keeper/recovery/shelves.go`) makes a record with no term, so expiry never looks at it.
The slot is then kept as the last of a forgotten file. Unlike in [B581](b581-a-failed-store-after-a-lost-catalog.md), its own header says that it has a term. No fix has been tried.

## Tests
Expected failure: `TestAnEndedFileDoesNotComeBackForGoodAfterALostCatalog` in `internal/keeper/tests/terms`.

## Known issue
No data is lost. The host's owner can move that shelf's file out of the folder, as for B581.
