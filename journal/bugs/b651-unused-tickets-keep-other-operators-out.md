# B651: an operator with no quota can keep the others out with stores that it does not finish

Status: partly fixed. Effect: repair.

## How it showed
Found by a model that tested the fix of [B573](b573-stores-at-once-all-passed-admission.md), which caused it, on real processes (P65). An empty swarm with three keepers was full at 56 MB.
An operator with no quota ran 60 slow `put`s of 1 MB. Another stored 4 MB, and was then told `busy`. `status` said that the swarm was storing, and gave no warning.
Once the first operator was revoked, the second stored 52 MB more.

## Cause
Tickets count against what the swarm could heal for as long as they are renewed. The margin that is left to the other operators is used up by their first files.

## Fix
Besides its largest store, one operator may have under way only five eighths of what the swarm could still take (`operatorShare` in `intake/admission.go`). In the same case, on real processes,
the second operator stored 22 MB of 56, where it had stored 2. Each was run once. The share is the one that meets both B573's test, in which a lone operator gets 15 tickets of 25, and this bug's, in which
another stores 10 files. Shares of 0.6 and two thirds each failed one of them.

## What is left
The tickets still keep their share from the others. And a single ticket may be for all that is left, or a file that fits could never be stored.
A keeper cannot tell a slow store from one that will never end, so to let the others past its ticket brings B573 back. To end old tickets was not tried: it can starve an honest large file,
and hosts would still take and keep the slots. B573's fix stays, since a swarm that cannot heal in time is worse than one that refuses stores.

## Cost
In a nearly full swarm, an operator that stores many files at once is told `busy` sooner, until some of them end. It can still fill the swarm.

## Tests
`TestUnusedTicketsOfAnOperatorWithNoQuotaKeepNobodyOut` in `keeper` fails without the fix. `TestOneLargeUnusedTicketKeepsNobodyOut` is expected to fail.
A second model found the first as strict as when it was an expected failure, and saw it fail with a share of 1.

## Attacked
By a model that did not write it, on real processes, with three keepers and a swarm that was full at 50 MB. Beside one operator's 60 slow stores, another stored 20 MB. With those 60 split between two keys it stored nothing, in both of two runs.
A lone operator still filled the swarm with plain `put`s of folders, as far as with 6c635dc. Of eight slow `put`s at once that all fitted, one ended as `busy`, and none with 6c635dc (one run each).

## Known issue
Stores that are under way count as if they had ended. So by beginning stores and not finishing them, an operator with a large quota, or none, can keep from the others five eighths of what the swarm could still take,
or nearly all of it if a few files are that large. Two such operators can keep all of it. The others are then told `busy`. `status` does not show it. Nothing is lost. Give every operator a quota, and revoke one that does this.
