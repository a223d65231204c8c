# B374: `put --remove` took the files beside a config that was named through a link

Status: fixed.

## How it showed
Shown on real processes by a model that tested the clients' fixes, from another's lead. `--config` named a symbolic link to a config in the folder that was being stored. The config was passed over,
and its `.keepers` and `.roots` files were stored and deleted (P23). The first may be the only record of where the keepers are.

## Cause
Only the files beside the name that was given were protected.

## Fix
So are those beside the file that the name leads to (`config.ClientFiles`).

## Cost
None.

## Tests
`e2e/testdata/files.txtar` fails without the fix. With it, the first case left all three files.

## Attacked
By a model that wrote none of the fix, on real processes. The files were left with a link to a link to the config, with a link to its folder, and with the folder stored together with another.
Those beside a link in the middle of a chain were taken: see [B443](b443-remove-took-the-files-beside-a-link-in-a-chain.md).
