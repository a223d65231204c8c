# B90: a restart of all keepers forgot the losses that a full catalog had refused

Status: fixed.

## How it showed
Simulator seed 150144 at 0b6715d broke `counted` and `warned`, and seeds 64 and 109 at 63ab0fe look the same. While etcd is at its quota, a keeper finds that a host fails its readers.
All keepers then restart, which is the runbook's cure for the quota. For about a grace `status` counts no loss and has no warning (P46, P47), and in seed 109 the repair was 38 s late (P4).

## Cause
A complaint that could not be written to the catalog was kept in the keepers' memory, and passed among them. Such a host passes its challenges, so only a new probe found it again.

## Fix
Every keeper also saves those complaints, its own and the ones that it has heard of, in the file `complaints` in its folder (`members/unsaved.go`).
It takes them up with its first session. `status` warns of them from their first date, and they are checked again at once.

## Cost
One small synced write at each keeper when such a complaint comes or goes. If every keeper loses its disk, they are lost with the catalog.

## Tests
`TestALossThatAFullCatalogRefusedOutlivesItsOnlyKeeper`, in `internal/keeper/tests/repair`.

## Attacked
A model that wrote none of the fix read it, and found nothing. It was not run on real processes, which have no setting for a small quota.
Another restarted all real keepers under etcd's alarm, with one host dead and another's shelves deleted (see B110). `status` warned that a host's proofs were overdue in its first answers, and all was repaired.
A host that passes its challenges and fails only its readers, which is this bug's own case, was not tried.
