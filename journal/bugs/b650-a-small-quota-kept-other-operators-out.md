# B650: an operator with a small quota could keep the others out of an empty swarm

Status: fixed.

## How it showed
Found by a model that tested the fix of [B573](b573-stores-at-once-all-passed-admission.md), which caused it, on real processes (P65). A swarm with three keepers was full at 56 MB.
An operator with a quota of 26 MB ran 78 slow `put`s of 1 MB. Another operator stored 2 MB, and was then told `busy`. At 3a3fd73 it stored all the 24 MB that it tried.

## Cause
Each keeper let an operator have its whole quota under way, and admission takes every keeper to have as much under way as it has itself. So a quota counted once for each keeper.

## Fix
A quota is checked by the same estimate: what an operator has under way at a keeper counts once for each working keeper (`checkLimits` in `intake/offer.go`).
Its tickets then keep from the others no more than is left of its quota. In the first case the other operator now stores its 24 MB.

## Cost
At one keeper, an operator that has more under way than that keeper's share of what is left of its quota is told `busy` until some of it ends. Its first store there is never held back.
A folder of 513 files that filled 97% of a quota took about 4 s and not 2, in one run each.

## Tests
`TestUnusedTicketsKeepNoMoreFromOthersThanTheirOperatorsQuota` in `keeper/tests/store`.

## Attacked
By a model, on real processes. Beside twelve slow `put`s of 13, 17 or 20 MB under a quota of 26 MB, the other operator stored its 24 MB each time.
The cost showed: beside one slow `put` of 10 MB, 5 of that operator's 12 small stores were `busy` for the 4 s that they were given. Some 15 s after it was killed, none was.
Not tried: tickets that are taken while fewer keepers work, and held once more do.
