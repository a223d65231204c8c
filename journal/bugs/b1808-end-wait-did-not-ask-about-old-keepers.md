# B1808: after a lost catalog, `end-wait` went on without most hosts and did not ask

Status: fixed.

## How it showed
A model that read the guides found that only a sentence in the runbook told the admin to stop the old keepers first. If those still run with most hosts, they deny what the new ones acknowledge.

## Cause
`end-wait` asked for `--yes` only to protect `not_found`, which a lost catalog has given up already.

## Fix
It also asks while so many hosts are unheard that other keepers could be working with them.

## Cost
A script that ends such a wait must add `--yes`.

## Tests
`TestEndingTheWaitAsksFirstWhileOtherKeepersMayHaveTheHosts` in `keeper/tests/recovery`.
