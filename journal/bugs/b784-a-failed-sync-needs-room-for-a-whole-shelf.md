# B784: after one failed sync, a shelf stays lost if its host has no room for a copy

Status: open. Effect: repair.

## How it showed
Found on real processes by a model that tested the hosts' disks. In a swarm of just n hosts, one had 19 MB on one shelf and `--space 28MiB`. Its syncs failed for a second, during a store.
The shelf's nine slots were intact, and still counted as lost three deadlines later (P4). `status` warned of the old loss, and neither it nor the keeper's log gave a reason. With `--space 1GiB`, or with one more host, they were whole within seconds.

## Cause
After a failed sync the kernel may have dropped any page, so the host trusts only a copy of the whole shelf (`Shelf.rewrite`), for which it needs as much room again. This is the same lack as in [B441](b441-a-full-host-cannot-repair-its-own-slot.md), but takes no damage.

## Fix
None was written, for lack of time to test one.

*Left to try:* write the shelf's pages again in place, or copy it in pieces as a purge does. And have `status` give the host's refusal.

## Cost
None.

## Tests
Expected failure: `TestAShelfThatFillsMostOfItsDiskOutlastsAFailedSync` in `host/shelf`.

## Attacked
There is no fix to attack.

## Known issue
After its disk has failed one sync, a host must copy that whole shelf. If it has no room for that, and no host outside the group can take the shelf, its slots count as lost and are not repaired.
`status` warns of the old loss, and does not say why. Run more than n hosts, or raise that host's `--space`.
