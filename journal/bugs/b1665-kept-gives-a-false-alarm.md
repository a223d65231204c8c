# B1665: the drill's rule `kept` can blame a sound drop on a dead host that has no seat

Status: open. Effect: tests.

## How it showed
Seed 33012 of the drill failed [at release 0.1.0](../runs-of-the-check.md#release-010).

## Cause
A seat had moved from a dead host, and the drill erased the successor's shelf within a grace. The judge counts an erased successor as the holder only if it had the slot for longer (`erasedSuccessor`). It could go by `stat` instead.

## Tests
Expected failure: `TestADeadHostIsNotTheHolderOfASeatThatHasJustMoved` in `drill/verdict`. With a successor of over a grace it does not show.

## Known issue
It can fail a seed of `make promises` with nothing wrong.
