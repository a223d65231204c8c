# B1665: the drill's rule `kept` can blame a sound drop on a dead host that has no seat

Status: fixed.

## How it showed
Seed 33012 of the drill failed [at release 0.1.0](../runs-of-the-check.md#release-010).

## Cause
A seat had moved from a dead host, and the drill erased the successor's shelf within a grace. The judge counted an erased successor as the holder only if it had the slot for longer (`erasedSuccessor`).

## Fix
It also counts one that had the slot on its disk, and that the last `stat` before the silence named as the holder.

## Tests
`TestADeadHostIsNotTheHolderOfASeatThatHasJustMoved` in `drill/verdict`. If `stat` still names the dead host, the drop breaks the rule.
