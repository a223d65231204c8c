# B90: a restart of all keepers forgets the losses that a full catalog had refused

Status: open.

## How it showed
Simulator seed 150144 at 0b6715d broke `counted` and `warned`, and seeds 64 and 109 at 63ab0fe look the same. While etcd is at its quota, a keeper finds that a host fails its readers.
All keepers then restart, which is the runbook's cure for the quota. For about a grace `status` counts no loss and has no warning (P46, P47), and in seed 109 the repair was 38 s late (P4).

## Cause
A finding that cannot be written to the catalog is kept in the keepers' memory, and passed among them. Such a host passes its challenges, so only a new probe finds it again.

## What was tried
Passing the finding to the other keepers covers the restart of some of them. There was no time for more.

*Left to try:* save such findings in the keeper's own folder, or have `status` warn after a start until every host has been probed once.

## Cost
None.

## Tests
Expected failure: `TestALossThatAFullCatalogRefusedOutlivesItsOnlyKeeper`, in `internal/keeper`.

## Known issue
If the keepers' catalog meets etcd's quota, and all keepers are then restarted together, they forget any host that they had meanwhile found to fail its readers. `status` is
green until that host is found again, some minutes later, and its repair starts late. After such a restart, wait a deadline before you trust `slots_lost`.
