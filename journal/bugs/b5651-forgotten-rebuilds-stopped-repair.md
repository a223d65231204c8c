# B5651: early rebuilds that a keeper forgot kept their hosts from all repair for a deadline

Status: fixed.

## How it showed
A model that tested the core found it on real processes (P4, P11, P38), with 2 of 4, six hosts and 700 groups. A host was away for under a grace, and others rebuilt its shelves early. The keeper was restarted, and the host came back meanwhile.
For the next deadline no host that had rebuilt took another order, and `status` gave no warning. When three hosts then died, 0.27 deadlines apart, 43 of 700 files were left with one slot, and 55 at 9bc13c75.

## Cause
A host keeps a finished rebuild until a keeper ends it, or for a deadline, and takes no order while it has 64. Early rebuilds wait for the grace, so they pile up to just that many.
Only the move that ordered one ends it, and the next keeper resumes an order only if its seat still has a need.

## Fix
A host that has 64 forgets those that nobody has asked about for a grace (`endForgotten` in `host/rebuild`). Their shelves stay.
It does so by itself, since any keeper may forget an order, and may be down. A host that is under the limit still keeps them for a deadline, for a keeper to resume.
The model that found it also wrote [a fix in the keeper](../unmerged/b5651-in-the-keeper.patch), which ends such orders at once. It lost no file either, but is larger, and needs a keeper that works. Another model tried the host's fix while a live keeper still waited, and it held.

## Cost
After a keeper has been away for over a grace, or during a recovery scan, such a shelf may be rebuilt again elsewhere. New orders can still wait for up to a grace, as they do behind early rebuilds that are remembered.

## Tests
`TestFinishedRebuildsThatNoKeeperEndsKeepNewOnesAwayForAGraceAtMost` in `internal/host/rebuild`. On real processes one loss then healed in 0.25 deadlines, where it had taken 1.00, and the three deaths lost no file.
