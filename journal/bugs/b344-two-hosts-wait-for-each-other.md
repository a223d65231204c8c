# B344: two hosts that have taken each other's seats never hand their old shelves over

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, on real processes. Under random churn with one to three hosts to spare, `status` went on counting leftover shelves two deadlines after every group was whole, up to 50 of them.
In a directed run at 2 of 8, two hosts came back with strays just as both of their successors died, and each took the other's old seat. A third host, which had a stray for one of those seats, then ran `host leave`.
That failed after three deadlines with no progress, and `status` gave no warning. When the second successor lived a little longer, it ended in seconds. No slot was lost.

It also failed `TestWhatACurrentKeyInventsIsStruckOutAfterItsRemoval` about once in 240 runs. The two old shelves had a list with junk that the admin had struck out, so `status` warned of that junk for ever.

## Cause
A shelf that was rebuilt beside another of its group is no successor until that other has gone ([B130](b130-a-slow-successor-holds-up-a-repair.md)). Each of the two hosts waits for the other,
and so does every other stray of those two seats. A longer ring does the same.

## Fix
Among the hosts that have a stray of the group, the planner draws last one that would close such a ring (`closesRing` in `planner/handover.go`). That alone left the rings that form when no other host is idle.

A keeper now undoes those (`repair/ring.go`). When a successor fails, it asks that host which shelf it is a successor for, and follows the answers from seat to seat. If they come round, each host of the ring completes
and proves its stray, as in any move, and one write gives them all their old seats back (`seats.Rotate`). The later shelves are then the strays, and each has a successor. It needs no free host, and the group keeps its hosts.

A host whose shelves of a group had all been made beside others was a successor for none. It is now one for the oldest (`hasOlder` in `host/rebuild.go`).
So a host is still the successor for only one shelf of a group at a time, whatever a keeper orders.

## Cost
One more call after a failed handover, once in a grace for each seat, and up to n for each host of a ring. Each stray of a ring is read once. No message has changed.
A host of the previous release that has only shelves which were made beside others is still no successor.

## Tests
`TestTwoHostsThatHaveTakenEachOthersSeatsHandTheirOldShelvesOver` in `keeper/tests/repair`, `TestAHostIsASuccessorForTheOldestOfItsShelvesOfAGroupAndNoOther` in `host`, and `TestTwoHostsTakeEachOthersSeatsOnlyIfNoOtherIsFree` in `planner`.
On real processes, at 2 of 8, a ring of two was undone in 5 s; the previous release still had it two deadlines later. With `closesRing` switched off, so that more rings form,
`TestWhatACurrentKeyInventsIsStruckOutAfterItsRemoval` passed 1,156 runs in a row, of which three had a ring to undo.
The simulator's judge first took an undone ring for a robbery: [B620](b620-the-judge-took-an-exchange-for-a-robbery.md).

## Attacked
By a model that wrote none of the fix, on real processes, with a ring of three at 2 of 8. It was undone in all five runs: with one keeper and with three, with the ring's hosts on the previous release,
and with its hosts and the keepers killed at random. That took 2 to 3 s without kills, and every slot was whole afterwards.
Lying hosts and a stolen key were only traced through the code, which showed no new way to make one host the successor for two shelves of a group.

A model that tested the operator's tools found an easier trigger in the previous release: `untrash` after five of seven hosts had been away in turn, at 2 of 5 with 30 groups. Each redrawn seat goes to a host
that has a stray, so rings form with nothing lost. Two deadlines later 52 and 66 shelves were left over, and `host leave` never ended. That case was run once with this fix, on real processes, by someone
who did not write it: no shelf was left over, and `host leave` ended in a second. The planner still makes such rings, and the keeper undoes them.
