# B2572: just after a lost catalog, `verify` says that a whole file should be stored again

Status: open. Effect: wrong answer.

## How it showed
Found on real processes by a model that checked the promises, in one run of four. All keepers started empty, and no host was touched. About 3 s later `get` succeeded, and `verify` then exited 4, with "no host holds it" for five slots of six (P147).

## Cause
A keeper names only the hosts that it has heard so far, and says that more may come. `verify` ignored that.

## What was tried
`lookUpAfresh` asked again for up to 3 s while such a keeper named fewer than k hosts, and the verdict then said that hosts were unheard. The test passed.
It was not tested widely enough in time to be merged.

## Tests
Expected failure: `TestVerifyDoesNotTakeUnheardHostsForLostSlots` in `client`.

## Known issue
Verify again once `status` no longer waits for hosts.
