# B5183: after a lost catalog, one old piece of an expired file can come back for good, and keep its host from leaving

Status: fixed.

## How it showed
A model that tested the admin's commands found it on real processes, in three runs of three. One holder of a temporary file was away while its group was sealed, and handed its shelf over on its return. The term ended, and the keepers were restored.
Three terms later `status` still warned that the file was in no packing list. `purge` spared the shelf, `host leave` failed on its host, and a removed keeper's key could not be revoked (P396, P402, P234).
A sealed shelf did the same if its keeper's key had been revoked.

## Cause
That shelf lies in the trash for longer than those that end with the term. With no list that stands, `recoverGroup` (`keeper/recovery/shelves.go`) makes a record with no term, so expiry never looks at it.
The slot is then kept as the last of a forgotten file. Unlike in [B581](b581-a-failed-store-after-a-lost-catalog.md), its own header says that it has a term.

## Fix
A group that lists no file, and may be from lost history, takes the term that a shelf of it shows (`Catalog.RecoverTerm`). It then ends like any other, a whole term later.
That is one host's word. So a shelf that shows a longer term replaces it, and voids an end that has come meanwhile. An end never hides a permanent slot.

A guest's shelf under a revoked label still makes no record, and so cannot end: that is [B381](b381-a-revoked-label-keeps-a-host-from-leaving.md).

## Cost
One write for such a group. A lying holder can put the end of its slots off.

## Tests
`TestAnEndedFileDoesNotComeBackForGoodAfterALostCatalog` and `TestAShorterTermThatOneHostHasShownEndsNoFile` in `internal/keeper/tests/terms`. In one rerun on real processes the warning ended, and `host leave` and the revocation passed.
