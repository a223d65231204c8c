# B344: two hosts that have taken each other's seats never hand their old shelves over

Status: partly fixed.

## How it showed
Found by a tester of the hosts and keepers, on real processes. Under random churn with one to three hosts to spare, `status` went on counting leftover shelves two deadlines after every group was whole, up to 50 of them.
In a directed run at 2 of 8, two hosts came back with strays just as both of their successors died, and each took the other's old seat. A third host, which had a stray for one of those seats, then ran `host leave`.
That failed after three deadlines with no progress, and `status` gave no warning. When the second successor lived a little longer, it ended in seconds. No slot was lost.

It also failed `TestWhatACurrentKeyInventsIsStruckOutAfterItsRemoval` about once in 240 runs. The two old shelves had a list with junk that the admin had struck out, so `status` warned of that junk for ever.

## Cause
A shelf that was rebuilt beside another of its group is no successor until that other has gone ([B130](b130-a-slow-successor-holds-up-a-repair.md)). Each of the two hosts waits for the other,
and so does every other stray of those two seats. A longer ring does the same.

## Fix
Among the hosts that have a stray of the group, the planner draws last one that would close such a ring (`closesRing` in `planner/handover.go`).

## What is left, and what was tried
A ring still forms if no other host is idle, since the repair comes first, or if the planner did not give the ring's other seats, or gave them long ago. Nothing undoes a ring.
To let such a shelf be a successor would end the wait, but the rule is what keeps a stolen keeper's key from having several indexes handed over to one host, and that is the worse harm.

*Left to try:* have one seat of the ring drawn anew once a host is free, and have the planner give a returning host the seat that it has a stray for.

## Cost
None.

## Tests
`TestTwoHostsTakeEachOthersSeatsOnlyIfNoOtherIsFree` in `planner` fails without the fix. With it, the keeper's test above failed once in 1,600 runs, by a ring in which one host had two strays.
Nobody else has attacked the fix, and it has not been run on real processes.
Expected failure: `TestTwoHostsThatHaveTakenEachOthersSeatsHandTheirOldShelvesOver` in `keeper`.

## Known issue
In a swarm with few hosts to spare, two hosts can each take the other's old seat and keep both shelves. Neither old shelf is then handed over, nor is any other host's old shelf for those seats, until one of the seats moves.
Nothing is lost, but they take space, and `host leave` does not end for such a third host. `status` counts them as left over. Add a host, and have one of the two leave.
