# B49: in a recovery, old labels let hosts list junk, or take a seat unproved

Status: fixed.

## How it showed
Found by models that read the code at f0f747d.
The keepers lose their catalog. k hosts of a group hide their seals, and keep junk at the offset of a true file. If the group's honest hosts are not heard within a grace, the
junk is listed, and the true file could not be. It was served and warned of, but not repaired.

Also, a host that once had a seat took it back unproved while it was vacant, and kept an honest shelf out until its challenge failed.

## Cause
Shelves keep no tickets, so a lost catalog cannot tell what k shelves prove from a file that was acknowledged. Lists only grow, so a true seal that comes later cannot take the junk out.

## Fix
- The true file is rescued to a new group, and repaired there: see [B12](b12-purge-of-an-acknowledged-file.md). The junk stays listed, but it no longer costs a file. No store counts on either group.
- A shelf takes a vacant seat only once it has proved one of two slots, drawn from the listed ones that it names (`failsSample` in `recovery/shelves.go`). Until then it is a source.
  It is then challenged at once for all. A shelf that names no listed slot has nothing to prove: its seat is all holes, or its group is still open, and no file is listed on its word.

## What was tried
To ask for n−k+1 shelves for longer than the first grace would leave an honest group with only k shelves unrepaired, which is [B11](b11-repairs-waited-for-the-scan.md).

We let a shelf's list, sealed by a current keeper, replace a list that has another file at one of its offsets. That made things worse. By then the keeper has itself sealed
the junk on the shelves that it rebuilt, so the two lists kept replacing each other, honest hosts lost their seats for lying, and the true file stayed unlisted.

## Cost
After a lost catalog each shelf takes one more call, with two proofs. It is only a sample, because to challenge every slot takes the keepers a period, and repairs wait for a grace.
A host that takes over four fifths of a grace for each call may now miss the end of the scan, and lose its seats. B12 has the cost of a rescue.

## Tests
`TestAFileThatALeagueKeptOutOfItsListIsRepaired` in `keeper/tests/recovery`, and `TestAShelfTakesAVacantSeatOnlyOnceItHasProvedASlot` in `keeper/recovery`.

## Attacked
A second model found that a shelf which had taken a vacant seat unproved made `stat` say `whole`. That is mended under [B22](b22-whole-with-no-hosts.md).
A model that tested recovery, and wrote none of this, saw the tests fail with the sample or the rescue taken out. On real processes, with five of nine hosts off through a lost catalog and the word, all files were whole after their return.
No hostile host was run there, so no junk had a true file's place.
