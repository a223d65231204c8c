# B3978: liars whose bans wait for the admin can keep shelves moving without end

Status: fixed.

## How it showed
Seed 9300664 of the simulator broke `settled` (P48) at 5007672d. Two hours after the last fault, about 20 shelves were still moved or repaired in place in each quarter of an hour. No repair broke the deadline, and `status` named the cause.

## Cause
From a replay that logged each move. Three invited hosts lied in some of their calls, and their bans waited, since a fourth had been banned that day. When one lost a shelf, an honest host stood in for it.
A stand-in is replaced by any host that may have the seat, and those were the liars, which pass a first proof now and then. They also repaired their own holes in place, again and again.

## Fix
The planner has one rule for hosts that are likely to lose a shelf again, which are those whose ban waits and those that are mostly down. They are the last tier of a search, and get no shelf that is still good (`tiers`).
So such a holder also rebuilds its own lost shelf only if no other host can. They are not shut out, since bans wait in case the fault is the keepers' own.

## Cost
A host cannot leave while all that could follow it wait for a ban.

## Tests
In `internal/keeper/repair/planner`, `TestAStandInsGoodShelfDoesNotMoveToALiarWhoseBanWaits` was the expected failure, and `TestALostShelfGoesToALiarWhoseBanWaitsOnlyIfNoOtherHostCanTakeIt` has lost shelves.
