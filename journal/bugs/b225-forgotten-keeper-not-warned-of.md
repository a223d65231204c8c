# B225: after a lost catalog, nothing warned of a plain keeper that did not come back

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. A member and a plain keeper were lost, and only the member was restored, with an empty disk. After `end-wait` unknown files stayed
`unavailable`, since that takes two keepers' word, and the client pointed to `status`, which had no warning. With the member's disk kept, it warned. That breaks P49.

## Cause
The keepers that should have a session were the members, and those that the catalog had seen.

## Fix
They are those of the signed set (`fitness/absent.go`). One warning names all that the catalog has never seen, and they count for `KeeperAbsent`.

## Cost
A keeper that is added, and not started within a grace, is warned of too.

## Tests
`TestStatusWarnsOfAKeeperThatALostCatalogHasForgotten`, in `internal/keeper/tests/status`.

## Attacked
A model that wrote none of the fix lost the catalog of a member and two plain keepers, on real processes, and started only one plain keeper again, whose disk then filled. `status` named the other, until it was started. All files were read.

The tests' `firstWarning` now passes over this warning, since their network has keepers that never start. A second model found its five tests as strict as before this fix: each fails if any other warning is put first.
