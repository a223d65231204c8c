# B13: the runbook had the admin revoke honest hosts, which were then never read again

Status: fixed.

## How it showed
Three hosts of twelve came back from an outage, and `status` warned of a surge of drops. The runbook said to revoke each unknown successor, which was nine honest
hosts. With every host running, 25 of 40 files were never repaired, and they were gone once the keeper lost its disk. `stat` could still say `whole`.

## Cause
No node would call a revoked key, so such a host was no source for a rebuild. Nor could any prober confirm its silence, so it could keep its seats.

## Fix
A revoked host is gone at once. Reads, and the calls that list and describe its shelves, may still go to it, since every byte and label is checked. Its own calls are still refused, and it is sent no
order or challenge. Its keeper records its shelves as [spares](b10-a-slot-that-exists.md) once a period. The runbook now says to revoke no host for being a successor.

This left out a catalog that is lost before those shelves have been rebuilt: see [B733](b733-revoked-hosts-after-a-lost-catalog.md).

## Cost
Keepers and rebuilders dial the addresses of revoked hosts.

## Tests
`TestRevokedHostsAreRebuiltFrom` and `TestARevokedHostStaysASourceOnceItHasLostItsSeat` failed before the fix. `TestARevokedHostIsGoneAtOnce` fails without its first rule.

## Attacked
A second model revoked hosts while they were off, or had only trash, and brought them back after every holder had died, once across a keeper's restart. The file was read and rebuilt each time.
