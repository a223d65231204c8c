# B1692: in a closed network with few invited hosts, losing n−k of them stopped names and S3, however many guests remained

Status: fixed.

## How it showed
A model that tested the [witnesses](../witnesses-of-each-write.md) found it on real processes, in 2 runs of 2. At 2 of 6, with 8 invited hosts and 8 guests, four invited hosts were killed.
All slots were rebuilt, and a plain `put` worked. But for the three graces that it was tried, `ls` and `put --name` were `unavailable`, and an S3 GET gave 503.
That breaks P3 for files that are read by name. Release 779d6422 kept names and S3 going.

## Cause
By reading: `ChooseWitnesses` in `keeper/view/witnesses.go` leaves guests out, and the catalog is believed only while five of eight witnesses answer.
Guests cannot simply be counted, as they may answer both sides of a partition ([B940](b940-guests-on-both-sides-of-a-partition.md)).

## Fix
Where n−k can be exactly half of the witnesses, the catalog has a casting vote (`view.QuorumOf`). It takes that once a majority has vouched for it and saved its mark, and loses it at any start from disks.
With the vote, half are enough. Without it, both belief and writes need a majority, so a copy beside the other half can do neither.

One guest as an extra witness would also break the tie, and would outlast a restart. It was not built, since that guest could answer both halves.

## Cost
If exactly half go, and all keepers restart before one of those has been given up, stores now wait as well as names. That case, and the loss of over half, are [B1582](b1582-stores-wait-once-most-witnesses-are-gone.md).

## Tests
`TestNamesGoOnWithoutNMinusKInvitedHostsWhereGuestsRemain` and `TestOnlyOneSideOfAnEvenSplitGoesOn` in `internal/keeper`, and `TestQuorumsOverlapAndOutlastNMinusKHosts` in `keeper/view`.
