# B1905: keepers that restarted while revoked hosts still had seats waited for them for ever

Status: fixed.

## How it showed
A model that tested the admin's tools found it on real processes, in release 0.1.0 too. Three hosts of 13 were revoked, and all keepers restarted. Names and `not_found` then needed `end-wait --yes`.

## Cause
The wait after a restart is for the hosts that had seats, and a revoked host can never be heard.

## Fix
It does not wait for those, unless the catalog is known to have gone back. The witnesses still have to show that the keepers' disks are not old.

## Tests
`TestKeepersThatRestartDoNotWaitForRevokedHosts` in `internal/keeper/tests/witnesses`.
