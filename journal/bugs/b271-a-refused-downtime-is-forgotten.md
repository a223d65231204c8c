# B271: a mostly-down host that a full catalog could not record was forgotten when its keeper restarted

Status: fixed.

## How it showed
Found by the simulator: seed 71035 at 1f399a5, traced by a developer who wrote none of that code. A host was mostly down for 39 minutes while the catalog was at its quota. Then its
keeper restarted, which is also the cure for a full catalog. `status` stopped warning of the loss, against P47, and the host's downtime began from zero.

## Cause
Only the memory of the host's keeper had the downtime. The host passed its proofs in its brief returns, so no proof was overdue either.

## Fix
A downtime that has reached its limit is part of the host's status until the catalog has the verdict. Every keeper saves it with the complaints that the catalog refused, and tells
a keeper that starts. The host's next keeper carries on from it (`carryDowntime` in `members/unsaved.go`).

## Cost
One optional field each in a host's status, in gossip and in the file `complaints`. Older programs ignore them. A downtime that is still below the limit is lost as before.

## Tests
`TestAMostlyDownHostThatAFullCatalogCouldNotRecordOutlivesItsKeeper` in `keeper/tests/members`.

## Attacked
By a model that tested repair, and wrote none of the fix. It was only read: no catalog was filled on real processes. Its date went by the old clock after a step, as in [B312](b312-silences-dated-by-an-old-clock.md).
