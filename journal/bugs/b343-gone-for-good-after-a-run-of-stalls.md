# B343: a host that had stalled on all its shelves stayed gone for good

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, on real processes. In a swarm of n hosts with 40 groups, one host's disk could not be opened for a deadline, and then came back whole. Three deadlines later the host was still `gone`,
its slots were not repaired (P4), and every store was refused (P28). `holdfast unban` did not help. A restart of the keeper ended it in seconds.

## Cause
Eight stalls in a row make a host gone, and only a proof ended that run. A host that answers pings is challenged again at once, so with its disk still away it lost every shelf, and made a new run. Lost shelves
are not challenged, and a host that is gone repairs none. It could only start afresh once all its seats had moved, and with no free host they never do.

## Fix
The run also ends once each of the host's shelves has been proved or given up for lost (`reviewStanding` in `members/standing.go`). Its purpose was only to spare those shelves a grace each.

## Cost
A host that goes on stalling is good again once it has lost every shelf, where it used to be once they had all moved. It is the last choice for new shelves in either case.

## Tests
`TestAHostThatStalledOnEveryShelfIsGoodAgainThoughItsSeatsCannotMove` in `keeper/tests/members`.

## Attacked
By a model that wrote none of it, on real processes. The first case passed. Then a disk with 20 shelves stayed away for 55 deadlines in a swarm of n hosts. `status` counted and warned of all 20 slots from the third second on, and `stat` called no file whole,
though the host's standing was `good` for most of that time. They healed once the disk was back. The host was never seen as `gone` in that run, so it tried the fix's cost more than the fix.
