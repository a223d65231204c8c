# B2572: just after a lost catalog, `verify` says that a whole file should be stored again

Status: fixed.

## How it showed
Found on real processes by a model that checked the promises, in one run of four. All keepers started empty, and no host was touched. About 3 s later `get` succeeded, and `verify` then exited 4, with "no host holds it" for five slots of six (P147).

## Cause
A keeper names only the hosts that it has heard so far, and says that more may come. `verify` ignored that.

## Fix
While such a keeper names fewer than k hosts, `verify` asks again for up to 3 s, as it does for an unsure miss. If that lasts, it exits 4 and says that hosts have yet to be heard.

## Cost
While keepers wait for hosts, each look-up that includes such a file takes up to 3 s longer, which counts towards `--timeout`.

## Tests
`TestVerifyDoesNotTakeUnheardHostsForLostSlots` in `client` failed without the fix. Three runs on real processes gave no such verdict, which shows little of so rare a fault.
