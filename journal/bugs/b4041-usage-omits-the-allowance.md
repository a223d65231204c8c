# B4041: `usage` does not show the allowance for temporary files

Status: open. Effect: requests.

## How it showed
In [a newcomer's week](../a-newcomers-week.md), with a quota of 2 GB. `usage` said `75 MB of 2.0 GB is used, and 1.9 GB is left.`, and a snapshot of 45 MB with `--keep` was refused with exit 6: 32 MB of the day's 67 were used.
The admin's `operator list` has both figures, though it prints the allowance as `66666667B`.

## Cause
`usage` prints only the bytes that are stored for good and the quota, in JSON too.

## Tests
Expected failure: `TestAnOperatorsUsageHasItsAllowanceForTemporaryFiles` in `internal/keeper/tests/terms`.

## Known issue
An operator learns its allowance only from the admin, or from a refusal, which gives the figures. The admin raises it with `operator quota --temporary`.
