# B3261: `--names-of` does not take the name of an operator that made its own key

Status: open. Effect: requests.

## How it showed
After `operator add --public-key ID explorer`, the guide's `operator add --names-of explorer explorer-2` exited 2, and said that the config of `explorer` had gone. `TestSecretKeysNeedNotTravel` in `e2e` shows it.

## Cause
`resolveKey` in `app/cli/keys.go` learns whose names a key writes to only from its config, since the earliest records do not say. The admin never has such an operator's config, though its record does say.

## What a user sees
`operator add --names-of NAME` is refused if that operator was admitted with `--public-key`. Give its ID, which `operator list` shows, in place of the name.
