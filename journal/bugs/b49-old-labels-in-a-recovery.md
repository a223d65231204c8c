# B49: in a recovery, old labels let hosts list junk, or take a seat unproved

Status: open.

## How it showed
The keepers lose their catalog. k hosts of a group hide their seals, and keep junk at the offset of a true file. If the group's honest hosts are not heard within a grace, the
junk is listed, and the true file cannot be. It is served and warned of, but not repaired.

## Cause
Shelves keep no tickets, so a lost catalog cannot tell what k shelves prove from a file that was acknowledged. Lists only grow, so a true seal that comes later cannot take the junk out.

## What was tried
No store counts on such a group, and in the first grace a file needs n−k+1 shelves. Both were so before. To ask for n−k+1 for longer would leave an honest group with only k
shelves unrepaired, which is [B11](b11-repairs-waited-for-the-scan.md).

A host that once had a seat also takes it unproved while it is vacant. It is challenged at once, and a higher assignment that proves its slots displaces it. To ask for the
proof first would keep slow honest hosts out of their seats, so we left that.

We let a shelf's list, sealed by a current keeper, replace a list that has another file at one of its offsets. That made things worse. By then the keeper has itself sealed
the junk on the shelves that it rebuilt, so the two lists kept replacing each other, honest hosts lost their seats for lying, and the true file stayed unlisted.

*Left to try:* have a seal say which of its files joined on hosts' proofs alone, so that only those can be evicted, or have shelves keep their tickets.

## Cost
None.

## Tests
Expected failure: `TestAFileThatALeagueKeptOutOfItsListIsRepaired` in `internal/keeper`.

## Attacked
A second reader found that a shelf which had taken a vacant seat unproved made `stat` say `whole`. That is mended under [B22](b22-whole-with-no-hosts.md); the rest was only read.

## Known issue
If the keepers lose their catalog while a group's honest hosts are away, k hostile hosts of that group can have junk listed in the place of its files. Those files can still be read
once their hosts are back, but nothing repairs them. `status` names them: store them again.
