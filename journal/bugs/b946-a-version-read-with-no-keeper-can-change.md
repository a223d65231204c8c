# B946: a name's highest version, read while the keepers have no quorum, can be replaced once they are back

Status: fixed.

## How it showed
On real processes, while [checking parts, names and lanes](../checking-parts-names-and-lanes.md). All three keepers were killed while three writers were racing.
`ls NAME` and `ls NAME@1000007` then listed a write that was never acknowledged. Once the keepers were back, another write became version 1000007.
No host has to fail for this.

## Cause
Hosts keep a version from when they have proved it, which is before its commit, and nothing on them says that it was committed except a later version.
[B901](b901-two-versions-with-the-highest-number.md) argues this for a lost catalog, after which the number is not used again. After a mere outage it is.

By reading, the same can happen to a name's first version while keepers are unsure, and to a lower number if neither the committed version nor its successor has k hosts left.

## Fix
A version is given under its bare number only if it is the head, has a successor, or has a [commit note](../commit-notes.md). Being the only one that can be found no longer counts.
Any other is `unavailable`, and the error gives it as `NAME@N.ROOT`. `ls` with no keeper then lists its parent.

An earlier attempt only marked such a read as unconfirmed. That was a warning and no fix, and it is gone.

The tests are in `keeper/tests/names/pinned_versions_test.go`, one for each of the three cases above.
