# B5533: after a wide outage the hosts that had stayed became the only witnesses, so one death stopped stores and names

Status: fixed.

## How it showed
A model that tested the core found it on real processes, in three runs of three, and at 9bc13c75 too (P9, P17, P28). Nine hosts of ten were away for over a grace, and came back with their disks. The tenth died seconds later.
Every slot healed, but stores, names and `not_found` waited for that host, or for `end-wait --yes`. At the default deadline it showed with the death 30 s after the return.

## Cause
Hosts that return answer pings at once, so the old list had its quorum and could be replaced. But they are gone until they have proved their shelves, and only good hosts were chosen.

## Fix
The model that found it wrote the fix. A witness that is gone, and answers again, keeps its place (`isReturningWitness`). And no shorter list is chosen from a view that has yet to see the witnesses answer.

## Cost
A witness that has been given up for being mostly down stays on the list until it has been silent for a grace.

## Tests
`TestAHostThatStayedThroughAnOutageDoesNotBecomeTheOnlyWitness` in `internal/keeper/tests/witnesses`.
