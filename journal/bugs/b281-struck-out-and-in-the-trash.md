# B281: a file that was struck out was not listed again from the trash

Status: fixed.

## How it showed
Found by a model that attacked the fixes of the admin's tools, and wrote none of them. On real processes, a file's four former hosts had it in their trash and were off. Three of its present hosts died, and the admin revoked them and struck it out.
The former hosts did not count as silent, in one run because the catalog had been lost, and in another because they were revoked too. When they came back the file was neither listed nor repaired,
and in the first run `host leave` called them safe to delete. Without the strike it was repaired. That breaks P4, P11 and P42.

## Cause
The trash could save a file from a strike, but only a proof could list it again, and nothing in the trash is proved. The trash of an emptied group was needed by nobody.

## Fix
In a group from which files were struck out, every inventory reads a stripe of each file that a shelf in the trash names beyond the list (`recovery/trashed.go`). What it serves counts as proved.
While too few shelves have the file, it is recorded and warned of, and the shelf neither expires nor is safe to delete.

## Cost
Such a shelf is read once a period. If its file is truly lost it stays in the trash, and holds up `host leave`, until the file is stored again: as it would have without the strike.

## Tests
`TestAFileThatWasStruckOutIsListedAgainFromTheTrash` in `keeper/tests/trash`.

## Attacked
By a model that wrote none of the fix, on real processes with three or four keepers. Thirteen files were struck out after a lost catalog, and two leaving hosts then came back in turn with them in their trash.
All were listed again and repaired: with a keeper removed meanwhile, with a second lost catalog after the strike, and with those hosts on 6f841ff. `purge` showed none of their slots.
