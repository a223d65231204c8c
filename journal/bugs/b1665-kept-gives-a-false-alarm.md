# B1665: the drill's rule `kept` can blame a sound drop on a dead host that has no seat

Status: fixed.

## How it showed
Seed 33012 of the drill failed [at release 0.1.0](../runs-of-the-check.md#release-010).

## Cause
A seat had moved from a dead host, and the drill erased the successor's shelf within a grace. The judge counted an erased successor as the holder only if it had the slot for longer (`erasedSuccessor`).

## Fix
It also counts one that had the slot on its disk, and that the last `stat` before the silence named as the holder.

The first fix went only by a `stat` of the dropped file, though the drill follows one file of each group. So the same seed failed again at 9f37ccac: by the keeper's log the seat had moved 2 s before the successor's disk was emptied,
and every `stat` of the group had said so since. The judge now goes by the group.

## Tests
`TestADeadHostIsNotTheHolderOfASeatThatHasJustMoved` in `drill/verdict`. If `stat` still names the dead host, or is of another group, the drop breaks the rule.
