# B651: an operator with no quota can keep the others out with stores that it does not finish

Status: fixed.

## How it showed
Found by a model that tested the fix of [B573](b573-stores-at-once-all-passed-admission.md), which caused it, on real processes (P65). An empty swarm with three keepers was full at 56 MB.
An operator with no quota ran 60 slow `put`s of 1 MB. Another stored 4 MB, and was then told `busy`. `status` said that the swarm was storing, and gave no warning.
Once the first operator was revoked, the second stored 52 MB more.

## Cause
Tickets count against what the swarm could heal for as long as they are renewed. The margin that is left to the other operators is used up by their first files.

## Fix
[A ticket reserves nothing](../a-ticket-reserves-nothing.md). A store counts against other operators only once its slots are on the hosts, and then only for a lease.

The first fix kept one operator's tickets to five eighths of what the swarm could still take. One large ticket, or two operators, still kept all of it.

## Cost
In a nearly full swarm a store takes one more round trip, and may be refused after its upload.

## Tests
`TestOneLargeUnusedTicketKeepsNobodyOut` and `TestAnOperatorThatOnlySaysThatItHasSentAFileKeepsNobodyOut` in `keeper/tests/store` fail without the fix.

## The first fix, attacked
By a model that did not write it, on real processes, with three keepers and a swarm that was full at 50 MB. Beside one operator's 60 slow stores, another stored 20 MB. With those 60 split between two keys it stored nothing, in both of two runs.
A lone operator still filled the swarm with plain `put`s of folders, as far as with 6c635dc. Of eight slow `put`s at once that all fitted, one ended as `busy`, and none with 6c635dc (one run each).
