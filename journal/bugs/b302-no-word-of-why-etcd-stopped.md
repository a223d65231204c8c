# B302: a keeper that could not open its catalog blamed the quorum

Status: fixed.

## How it showed
Found by a model that tested B43's and B160's fixes, and shown on real processes. A lone member had no permission to read etcd's database, or its log. It kept its data, and started itself again every few seconds.
In 16 calls of 16, `status` said that it had just started and was not in touch with a quorum. Only its log had the cause.

## Cause
A keeper gave etcd's failure as its reason only once it had been unfit for long enough to rest. It starts itself again sooner than that.

## Fix
It gives that reason at once (`fitness/absent.go`).

## Cost
None.

## Tests
`TestAKeeperWhoseEtcdHasJustFailedSaysWhy` in `keeper/fitness` fails without the fix. With it, all 16 calls named the file and the error.

## Attacked
A second model started a member with etcd's folder read-only, beside two sound ones. `status` then said only that it kept restarting. With its whole folder read-only, and B370 fixed, `status` named the disk's error. A lone member's failed etcd was not tried again.
