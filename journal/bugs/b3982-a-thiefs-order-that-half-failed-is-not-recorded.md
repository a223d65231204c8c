# B3982: the drill does not record a thief's order that a host carried out, but answered with an error

Status: fixed.

## How it showed
Seed 9301633 of the simulator broke `kept` at 5007672d. A stolen key ordered the end of a temporary shelf, which P393 allows it. The host moved the shelf to its trash, and then answered with an error, since its syncs were failing.
The slot was rebuilt on another host seven minutes later.

## Cause
The drill records that a host was misled unless it answers the order with an error, so the judge saw a slot go for no reason. See also [B3860](b3860-a-thiefs-order-was-not-recorded.md).

## Fix
An answer of `failed` or `unavailable` is recorded too, but only while the drill has that host's disk fail. Any other refusal still excuses nothing.

## Tests
`TestAThiefsOrderIsRecordedUnlessItsHostRefusedIt` in `internal/drill/promises`, which was the expected failure.
