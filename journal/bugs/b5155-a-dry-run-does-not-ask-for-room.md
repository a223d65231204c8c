# B5155: `put --dry-run` says "would store" of a file that the quota or the allowance will refuse

Status: open. Effect: wrong answer.

## How it showed
A model that acted as an operator saw it with the allowance, and the fix of [B5029](b5029-a-dry-run-was-not-the-plan.md) left it. With a quota of 500 kB, the dry run of a file of 600 kB succeeds, and the real run is `denied`.

## Cause
The keepers judge room when they are offered an encoded file, and a dry run offers none.

## What was tried
[A dry run that adds up its files' costs](../unmerged/b5155-attempt.patch) against the operator's usage. It refused runs that fit easily, and was taken out: see [B5382](b5382-a-dry-run-refused-what-fits.md).

## Tests
Expected failure: `TestADryRunForetellsARefusalByTheQuota` in `internal/keeper/tests/names`. The allowance has no test of its own.

## Known issue
A dry run says nothing about room. `usage` shows what is left, and the real run reports each refusal.
