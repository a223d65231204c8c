# B1585: one keeper of 779d6422 made resumed names unavailable

Status: fixed.

## How it showed
Found by a model that tested the fixes to names, on real processes. The fix of [B1432](b1432-a-restart-ends-a-name.md) caused it.

## Cause
Such a keeper writes heads and generations without their loss, and a head was believed only under its own.

## Fix
If either lacks one, they are compared by the date that the old release goes by. Each loss moved that date.
Such keepers are now refused, and [the migration](../formats-of-folders.md) applies that rule once to the heads that they left.

## Tests
`TestAHeadIsBelievedAfterTheUpgradeJustIfItWasBefore` in `internal/keeper/catalog`.
