# B2164: after `operator add`, 0.1.0 could not read the network's folder

Status: fixed.

## How it showed
A model that tested the upgrade noted it, and it repeated on real processes (P75). No release had it.

## Cause
Every operator's record in `network.toml` had a new key, `owner`, and 0.1.0 refuses keys that it does not know.

## Fix
Only a key from `--names-of` has it. The changelog says that the folder then needs this version.

## Tests
None any more: earlier releases are now [kept out of the folder](../formats-of-folders.md) on purpose.
