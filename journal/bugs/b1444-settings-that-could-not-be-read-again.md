# B1444: commands saved settings that they could not read again

Status: fixed.

## How it showed
Two models found it. After 397 revoked invitations or 7,658 operators, `network.toml` was over 1 MiB and every command exited 2. A name or region in Latin-1 did the same at once.

## Cause
`config.Save` had none of the limits of `config.Load`.

## Fix
`Save` checks the size, and parses what it is about to write. `network.toml` may have 1 GiB. Names and regions that are not UTF-8 are refused, and a file that has one opens with `?` in its place.

## Tests
`TestWhatCouldNotBeReadAgainIsNotSaved` and `TestAFileThatWasSavedWithALatin1NameOpens` in `config`, and `TestAFolderWithManyOperatorsOpens` in `admin`. Both finders' scripts now hold.
