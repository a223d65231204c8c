# B31: a seat stayed empty for hours, with honest hosts free

Status: partly fixed.

## How it showed
At f0f747d one bad spare host, a best-placed host that said that it was busy, a holder that repaired its shelf for ever, or a rebuilder that reported a link of a
byte a second each kept a slot lost for as long as anyone watched. Two rebuilders that never finished held a file at its last k slots for 31 minutes.

## Cause
Each timer had its own exceptions, and hosts' own figures set their lengths.

## Fix
[A turn for each shelf](../a-turn-for-each-shelf.md). All those cases now end within about ten minutes of the loss.

In a storm, liars still cost a turn each.

## Cost
A seat that has waited for its turn may go to a worse place, until its group is spread again.

## Tests
`seat_clock_test.go` in `internal/keeper` has the cases above, with real nodes, and `planner/liars_test.go` has many liars.
