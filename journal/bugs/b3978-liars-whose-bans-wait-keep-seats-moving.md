# B3978: liars whose bans wait for the admin can keep shelves moving without end

Status: open. Effect: repair.

## How it showed
Seed 9300664 of the simulator broke `settled` (P48) at 5007672d. Two hours after the last fault, about 20 shelves were still moved or repaired in place in each quarter of an hour. No repair broke the deadline, and `status` named the cause.

## Cause
From a replay that logged each move. Three invited hosts lied in some of their calls, and their bans waited, since a fourth had been banned that day. When one lost a shelf, an honest host stood in for it.
A stand-in is replaced by any host that may have the seat, and those were the liars, which pass a first proof now and then. They also repaired their own holes in place, again and again.

## Tests
Expected failure: `TestAStandInsGoodShelfDoesNotMoveToALiarWhoseBanWaits` in `internal/keeper/repair/planner`.

## Known issue
The moves cost traffic, and leave some seats with hosts that are known to lie. Run `holdfast ban --waiting`, as `status` advises.
