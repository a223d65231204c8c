# B2432: a copy of the admin's folder can give no order once all the keepers that it knows are gone

Status: fixed.

## How it showed
A model that tested the admin's tools found it on real processes, in two runs of two (P78, P264). A network had gone from one keeper to three, and the first had been removed.
From a copy made before that, `keeper announce --overrule` and `operator revoke` exited 4.

## Cause
The admin's commands called only the folder's keepers.

## Fix
They also ask its hosts, and [build on the newest set](../an-old-folder-takes-the-newest-set.md). That needs one of the first 16 hosts that the copy names.

## Tests
`TestAnOldFolderBuildsOnTheNewestSetThoughAllItsKeepersAreGone` in `e2e`, and `TestAnOlderCopyFindsTheKeepersThroughItsHosts` in `internal/app/cli`.
