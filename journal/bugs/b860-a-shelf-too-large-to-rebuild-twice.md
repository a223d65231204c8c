# B860: a lying rebuilder can make a shelf late that is too large to be rebuilt twice

Status: partly fixed. Effect: repair.

## How it showed
By reasoning, in the design of [checked progress](../checked-progress.md), and then in the planner's tests on fake time. It breaks P4 and P58.

## Cause
A host can rebuild a shelf at an honest pace, pass every check, and stop at the last block. The keeper asks n−k more hosts once half of the seat's time is over, which is in
time only for a shelf that an honest host rebuilds in the other half: 12½ minutes after a silent host's grace. A 4 GiB file takes longer on links under about 11 Mbit/s.

For a larger shelf the keeper asked nobody then, as nobody could be in time. So each liar kept the seat for as long as a check can count, which is eight times what the link needs.

## Fix
A shelf that needs over a third of the deadline takes a step of its clock whenever it could have been rebuilt twice more, whatever its checks show (`largeShelfOverdue` in `planner/clock.go`).

| an honest rebuild takes | liars | healed after, before the fix | now |
|---|---|---|---|
| 12 minutes | 1 or 16 | 29m35s | the same |
| 14 minutes | 1 | 1h59m | 47m |
| 14 minutes | 16 | 6h58m | 1h42m |
| 40 minutes | 1 | 5h30m | 2h04m |

## What is left
Such a shelf is still late. Before checked progress, n−k+1 hosts were at work on it after nine minutes, which was in time for shelves of up to 16 minutes. That waste was [B814](b814-many-hosts-rebuilt-one-large-shelf.md).
Until it stops, the liar does all that an honest host does, so a full fix needs smaller shelves, or a way for the next host to use the liar's checked work.

## Cost
An honest rebuild of such a shelf gets one rival if it takes twice as long as both its link and other rebuilds would need, and five if it takes four times as long. This was not measured on real processes.

## Tests
`planner/largeshelf_test.go` has the bound and the expected failure. `TestNMinusKLiarsThatDoTheWorkCannotMakeASeatLate` has the sizes that are safe.

## Known issue
If one shelf takes over 12 minutes to rebuild, as a 4 GiB file does on links under 11 Mbit/s, a host that does nearly all of that work and then stops can make the repair miss its deadline.
The repair then takes three times as long, or seven with n−k such hosts. The file stays readable. Use a longer deadline on such links, or store smaller files.
