# B443: `put --remove` took the files beside a link in the middle of a chain

Status: fixed.

## How it showed
Found by a model that tested B374's fix, on real processes. `--config` named a link to a second link, which led to the config. The second was in the folder that was being stored, and had been used as a config itself.
Its `.keepers` and `.roots` files were stored and deleted (P23). With one link, or with the config itself in the folder, they were left.

## Cause
Only the files beside the first name and the last were protected.

## Fix
Links are followed one at a time, and the files beside each name are protected (`config.ClientFiles`).

## Cost
None.

## Tests
`e2e/testdata/files.txtar` fails without the fix. With it, the first case left all three files.

## Attacked
Only by its author so far.
