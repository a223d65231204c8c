# B1586: `status` did not tell of a version that a resume had passed over

Status: fixed.

## How it showed
Found by a model that tested the fixes to names, on real processes. The fix of [B1434](b1434-a-lost-version-ends-a-name.md) caused it (P99).

## Cause
Keepers looked for such versions only in a catalog that had been lost or restarted.

## Fix
They always look.

## Tests
`TestANameWhoseLatestVersionIsLostCanBeResumed` in `internal/keeper/tests/names`.
