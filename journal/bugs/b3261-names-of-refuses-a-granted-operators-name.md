# B3261: `--names-of` did not take the name of an operator that made its own key

Status: fixed.

## How it showed
After `operator add --public-key ID explorer`, the guide's `operator add --names-of explorer explorer-2` exited 2, and said that the config of `explorer` had gone. `TestSecretKeysNeedNotTravel` in `e2e` shows it.

## Cause
`resolveKey` in `app/cli/keys.go` learned whose names a key writes to only from its config, since the earliest records do not say. The admin never has such an operator's config, though its record does say.

## Fix
The record marks an operator that made its own key, and is believed for that one, and for any whose owner it names.
