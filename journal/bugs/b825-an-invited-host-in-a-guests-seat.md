# B825: with few invited hosts, an uninvited one can stay where an invited one should be, and `status` keeps warning

Status: open. Effect: repair.

## How it showed
Found by reading the planner, when stand-ins were added. `TestAnInvitedHostInAGuestsSeatTakesOverFromAStandIn` is the expected failure.

With sides it made `TestOnceSidesAreSignedEachKeepsOldAndNewFilesAlone` fail by chance, in 7 runs of 144. That test's second side had three hosts, at 2 of 6. Each time they ended in seats 3, 4 and 5 of one group, so none was free for seat 1.
The side still had more than k seats there. The test now adds a fourth host before signing, which leaves two for the side's own seats after any draw. `TestASidesHostsInGuestsSeatsTakeOverFromStandIns` is the expected failure for sides.

## Cause
Seats are for invited hosts by index, and a stand-in is replaced only by a host that has no seat in the group. In a swarm whose invited hosts all have one, some may sit in the last (n−k)/2.
The group then has enough invited hosts, but not in the right seats. The same holds for a host that stands in for another [side](../signed-sides.md), while all of that side's hosts have seats in the group.

## What was tried
The invited host gave its seat to a guest, handed its shelf over, and then rebuilt the other (d2d907de). The test passed, but the change was undone.
It takes a seat from a host that has done no wrong, so seed 91034 of the simulator broke `not-robbed` (P33). It also gives guests one more seat meanwhile, and its two rebuilds leave the file no safer.

[A second attempt](../unmerged/b825-attempt.patch) rebuilds both shelves first, and changes both seats in one write, as for a ring. Guests then never have a seat more. The test passed three times of three, and so did seeds 91030 to 91034.
It was not kept. It still takes a seat from an honest host, which `not-robbed` allows only in a ring, and we did not check that those seeds make such a move. It also needs a free guest.

## Known issue
In a closed network with fewer than n invited hosts, `status` may go on warning that guests stand in, though each group has enough invited hosts. Storing a file of such a group again makes a second copy. Add an invited host. With sides, the same goes for a side that has few more hosts than seats.
For the same reason `host leave` waits if the only host that could follow has a guest's seat in the group. `status` warns of that.
