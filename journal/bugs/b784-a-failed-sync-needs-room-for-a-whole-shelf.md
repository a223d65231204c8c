# B784: after one failed sync, a shelf stays lost if its host has no room for a copy

Status: fixed.

## How it showed
Found on real processes by a model that tested the hosts' disks. In a swarm of just n hosts, one had 19 MB on one shelf and `--space 28MiB`. Its syncs failed for a second, during a store.
The shelf's nine slots were intact, and still counted as lost three deadlines later (P4). `status` warned of the old loss, and neither it nor the keeper's log gave a reason. With `--space 1GiB`, or with one more host, they were whole within seconds.

## Cause
After a failed sync the kernel may have dropped any page, so the host trusted only a copy of the whole shelf (`Shelf.rewrite`), for which it needed as much room again. This is the same lack as in [B441](b441-a-full-host-cannot-repair-its-own-slot.md), but takes no damage.

## Fix
With no room for a copy, the host writes every page over itself, in B441's batches (`Shelf.rewriteInPlace`). A copy no longer takes room from the trash.
To write the pages over themselves with no such file would be simpler, but a power cut could then spoil a sound shelf.

## Cost
Four syncs for each MiB of such a shelf, during which it takes no order.

## Tests
`TestAShelfThatFillsMostOfItsDiskOutlastsAFailedSync` and `TestAPowerCutAtAnyWriteOfARewriteInPlaceHarmsNoCell` in `host/shelf`. They use a simulated disk. No sync was made to fail on a real one.
