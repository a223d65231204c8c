# B946: a name's highest version, read while the keepers have no quorum, can be replaced once they are back

Status: open. Effect: wrong answer.

## How it showed
On real processes, while [checking parts, names and lanes](../checking-parts-names-and-lanes.md). All three keepers were killed while three writers were racing.
`ls NAME` and `ls NAME@1000007` then listed a write that was never acknowledged. Once the keepers were back, another write became version 1000007.
No host has to fail for this. `TestAVersionThatIsReadWithNoKeeperNeverChanges` is the expected failure.

## Cause
Hosts keep a version from when they have proved it, which is before its commit, and nothing on them says that it was committed except a later version.
[B901](b901-two-versions-with-the-highest-number.md) argues this for a lost catalog, after which the number is not used again. After a mere outage it is.

By reading, the same can happen to a name's first version while keepers are unsure, and to a lower number if neither the committed version nor its successor has k hosts left.

## What was tried
Such a version is now marked: `ls` and `get --name` warn of it, `ls --json` has `unconfirmed`, the gateway sends `Holdfast-Unconfirmed`, and the Go package has `Snapshot.Unconfirmed`.
The warning and the header give it as `NAME@N.ROOT`, which cannot change. That is no fix, and none of these was built:

| option | cost |
|---|---|
| with no keeper, give the highest version only as `NAME@N.ROOT` | a few lines, and no wrong answer. But the latest `NAME@N` that `put` printed would then need a keeper, or a second command |
| a keeper's signed word of the commit, saved by the hosts before the acknowledgement | keeps both promises, for a second round of syncs in every version |
| the same, sent after the acknowledgement | no slower. Only a version from the last moments before the outage would need its root |

## Known issue
While the keepers have no quorum, a name's highest version may be a write that was never acknowledged. The next write then takes its number, so that `NAME@N` changes.
Such a read is marked as unconfirmed, and no acknowledged path is lost. Publish only numbers that `put` has printed, or that were read while keepers answered.
