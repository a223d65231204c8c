# B945: `NAME@N` gave a version that was never committed, although the keepers had a quorum

Status: fixed.

## How it showed
Found by reading, and then on real processes, while [checking parts, names and lanes](../checking-parts-names-and-lanes.md). A name had been resumed, and a writer and the keeper were killed during a write.
With the keeper back, `ls NAME@1000012` listed that writer's file. After the next write the same command listed another.

## Cause
A reader refused a number above the head only in a catalog that was never lost. And a keeper that was still waiting for hosts after a restart gave no head at all.
In both cases the reader took the one version that hosts had under that number, which the next writer was free to use again.

## Fix
A number above the head has no winner. It is `unavailable`, and the error gives what hosts have as `NAME@N.ROOT`, so a forgotten version can still be read.
A keeper that has a quorum but is unsure now gives its head to a reader of `NAME@N`. That version was committed, even if it is not the latest.

The cost: if that keeper's disk is old, later versions can be read only by their roots until the hosts have told it so.
The tests are `TestANumberAboveTheHeadIsNotReadAfterAResume` and `TestANumberAboveTheHeadIsNotReadWhileKeepersWaitForHosts`. What is left is [B946](b946-a-version-read-with-no-keeper-can-change.md).
