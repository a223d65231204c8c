# B1412: `operator revoke NAME` revoked the replacement of a stolen key

Status: fixed.

## How it showed
A model that tested the admin's tools moved a config out of the folder and made a new key under the same name. The command exited 0, and the old key still stored, in 3 runs of 3.

## Cause
`resolveKey` took `NAME.toml` before it looked for several keys of that name.

## Fix
A name that several keys have had is refused, with their IDs, by `operator revoke`, `operator quota` and `--names-of`.

## Tests
`TestANameThatTwoKeysHaveHadIsRefused` in `cli`. The finder's script now holds.
