# B4041: `usage` did not show the allowance for temporary files

Status: fixed.

## How it showed
In [a newcomer's week](../a-newcomers-week.md), with a quota of 2 GB. `usage` said `75 MB of 2.0 GB is used, and 1.9 GB is left.`, and a snapshot of 45 MB with `--keep` was refused with exit 6: 32 MB of the day's 67 were used.
The admin's `operator list` has both figures, though it prints the allowance as `66666667B`.

## Cause
`usage` printed only the bytes that are stored for good and the quota, in JSON too.

## Fix
The keepers' answer has both figures. `usage` prints a second line if there is an allowance, and its JSON has `temporary_today` and `temporary_allowance` unless they are zero. An older keeper leaves them out.

## Tests
`TestAnOperatorsUsageHasItsAllowanceForTemporaryFiles` in `internal/keeper/tests/terms`.
