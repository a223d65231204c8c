# B860: a lying host can delay the repair of a very large file from the first release

Status: open. Effect: repair.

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

Such a shelf is still late. But since files are stored in parts, no new one is that large. A group is full once its shelf would take a twentieth of the deadline,
and a part adds 41 MiB at most. At the default deadline the two are safe on links from 0.7 Mbit/s. What is left is a file that 0f04413 stored whole, or a large `--shelf-size`.

## What is left: a trade-off, and no limit
Until it stops, the liar does all that an honest host does, and afterwards it can refuse its work to the next host. So the keeper must treat the two alike. To be safe from n−k liars, it must have
n−k+1 hosts at work one rebuild's time before the deadline. For a shelf that takes over half of the seat's time, that is before an honest first host has finished.
So either every such shelf is begun by seventeen hosts, which was [B814](b814-many-hosts-rebuilt-one-large-shelf.md), or a liar can make one late. The first costs the swarm up to seventeen times the bytes
of every honest repair of such a shelf, which in a storm makes other seats late. The second costs a liar all the work, and delays one slot of a file that stays readable. We chose the second.
A model that tested this argument pointed out that it shows a cost, and not that no fix is possible: rivals from the start do heal such a shelf in time. So the bug stays open.

## What was tried
Rivals from the start were built twice, only for such a shelf and only outside a storm. With one rival, and with n−k, the shelf of the expected failure healed in time.
But 2 or 17 hosts then began every honest rebuild of 10 to 20 minutes, and all but one copy would lie in the trash for a day. That fails `TestAnHonestRebuildOfAnySizeGetsNoRival`, so neither was kept.

## Cost
An honest rebuild of such a shelf gets one rival if it takes twice as long as both its link and other rebuilds would need, and five if it takes four times as long. This was not measured on real processes.

## Tests
`planner/largeshelf_test.go` has the bound and the expected failure. `TestNMinusKLiarsThatDoTheWorkCannotMakeASeatLate` has the sizes that are safe.

## Known issue
If one shelf takes over 12 minutes to rebuild, a host that does nearly all of that work and then stops can make the repair take three times as long, or seven with n−k such hosts. The file stays readable.
Only a large file that release 0f04413 stored whole makes such a shelf, as one of 4 GiB does on links under 11 Mbit/s, unless links are under 0.7 Mbit/s or `--shelf-size` is large. Use a longer deadline on such links.
