# B31: a seat stayed empty for hours, with honest hosts free

Status: partly fixed.

## How it showed
At f0f747d one bad spare host, a best-placed host that said that it was busy, a holder that repaired its shelf for ever, or a rebuilder that reported a link of a
byte a second each kept a slot lost for as long as anyone watched. Two rebuilders that never finished held a file at its last k slots for 31 minutes.

## Cause
Each timer had its own exceptions, and hosts' own figures set their lengths.

## Fix
[A turn for each shelf](../a-turn-for-each-shelf.md). All those cases now end within about ten minutes of the loss.

In a storm liars cost a turn each, so 30 held a seat for 48 minutes. The hosts that are tried now double there too, once four have failed.
A rebuild that reports a slow pace [loses its turn early](b34-slow-rebuilders.md).

What is left is that a large shelf's turn is long. Nothing short of a proof tells a liar that reports good progress from an honest host, and shorter turns would start second hosts beside most honest rebuilds.

## Cost
A seat that has waited for its turn may go to a worse place, until its group is spread again.

## Tests
`seat_clock_test.go` in `internal/keeper` has the cases above, with real nodes, and `planner/liars_test.go` has many liars.
There, `TestNMinusKLiarsDoNotKeepALargeShelfPastTheDeadline` is an expected failure.

## Attacked
A second reader undid the doubling in a storm and saw its test fail. Former holders that trickled, garbled or delayed as sources did not slow a rebuild; no new kind of lying rebuilder was run.

## Known issue
Hostile hosts that take a rebuild, report good progress and never finish can keep a large shelf's seat empty past the deadline, if several are drawn in a row: four, for the largest shelves. It takes fewer when the file has only k quick
sources left, or its loss was found late. `status` warns of the old loss, and the keepers' logs name the hosts, which the admin can revoke.
