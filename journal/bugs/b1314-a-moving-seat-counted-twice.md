# B1314: in a network's first day, one seat's move held up the rest of its group

Status: fixed.

## How it showed
Found by the simulator: seed 40422 at 9345cde, with B1310 fixed, broke `repaired` (P4). A gone host's seat got no new shelf for 19 minutes, with several hosts idle.
All that time some other seat of its group was being rebuilt early, for a silent holder. The keepers kept restarting, which made each such wait long.

## Cause
The search for a host counted both that holder and its successor against the limits of placement, since either may end up with the seat. That made n hosts, without the seat to be filled.
Where all hosts are newcomers, or on one machine, even the loosest limit of n then admitted nobody.

## Fix
A successor counts only for what it does not share with the holder (`Host.Besides` in `keeper/placement`).

## Tests
`TestASeatThatIsMovingCountsOnceAgainstTheLimits` in `keeper/repair/planner`.
