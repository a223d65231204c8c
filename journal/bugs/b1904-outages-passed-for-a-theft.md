# B1904: after outages of hosts, `status` warned of a stolen key

Status: fixed.

## How it showed
Models that tested outages saw it, as in [B13](b13-revoked-hosts.md) and [B412](b412-short-outages-filled-the-hosts-with-trash.md). The warning and its alert lasted for a day after all was well (P48).

## Cause
Every shelf that went to the trash counted towards a surge, even the old shelf of a host that had been replaced while it was away.

## Fix
A host's record has how many seats its recent outages cost it. Only its drops beyond those count. A host that comes back with its seats is allowed none.

## Cost
For two days after a host's return, as many of a thief's drops there can go uncounted. A thief who writes to the catalog can raise that number, as it could already take a host over and report for it.

## Tests
`TestDropsAfterOutagesAreNoSurge` in `internal/keeper/tests/trash`.
