# B750: a new hole hid the age of a lost shelf, so `status` warned late

Status: fixed.

## How it showed
Found by the simulator: seed 101598 at 6c635dc, traced by a developer who wrote none of the code at fault. A host stopped answering challenges. Three minutes later its group's list gained a file that it lacked.
No host was free to take the shelf, and `status` warned of the loss only after the deadline had passed.

## Cause
A seat has one date. The hole set it, and when the shelf was then declared lost, the hole's date was kept, though the shelf had last been proved before that.

## Fix
The earlier of the two dates stands (`Lose` in `keeper/seats/fault.go`).

## Cost
None. Such a shelf is now dated as one with no holes is.

## Tests
`TestANewHoleDoesNotHideTheAgeOfALoss` in `keeper/seats`. With the fix added to 6c635dc, the seed passes.

## Attacked
Read by a model that wrote none of it, and not run on real processes. Its test fails without it. A date can only move back, to one that a seat with no holes would get, and a new date does not restart the planner's clock for a lost seat.
One gap was seen in the code, and not reproduced: until the shelf is declared lost, a seat whose proof is overdue still has its newer hole's date (`MarkUnanswered`, `AddHoles`).
