# B205: an overwritten shelf was not repaired without a spare host

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, and wrote none of the code. On real processes, a swarm had exactly n hosts, and the start of one shelf's file was overwritten, through its log
and its first slot's header. That slot was still lost after two and a half deadlines (P4), in three runs of three. With the log left alone it healed in 5 s.

## Cause
A host writes only over zeros, or over the same slot. With its header and its line in the log both gone, nothing says whose the bytes are, so a repair in place fails with `the place is taken`.

## Fix
Before a rebuild, bytes in its way that no header and no line of the log accounts for are copied to the trash, as a purge's slots are, and then freed (`setAside` in `shelf/put.go`).
They could be neither read nor proved. An upload still leaves them alone, and so does a rebuild if a page cannot be read, or a later version has listed files on the shelf.
Writing straight over them was tried first, and broke the rule that a host destroys nothing that it does not understand.

## Cost
The bytes stay in the trash for up to a week, and count towards `--space`.

## Tests
`TestAShelfWhoseStartIsOverwrittenIsRepairedWithNoHostToSpare` in `internal/keeper/tests/repair`, which was the expected failure. In `shelf`, `TestBytesThatNothingAccountsForGoToTheTrashBeforeARebuild`
and `TestARebuildSetsNothingAsideThatALaterVersionMayHaveListed`.
The first case was run again on real processes, with zeros and with random bytes: the slot was whole within 9 s in both, and without the fix it was lost for all 72 s in both.

## Attacked
A second model overwrote the shelf of a host that was three quarters full. The copy went over `--space`: see [B371](b371-setting-bytes-aside-went-over-the-limit.md). `untrash` of such bytes was read, and not run.
