# B2618: `put --name --timeout` of a folder exited 1 and gave no reason while the keepers were down

Status: fixed.

## How it showed
A model that tested recent fixes stopped two of three keepers. The command printed only `.: context deadline exceeded`, so a script that tries again on exit 4 gave up. 0.1.0 exits 4.

## Cause
The wait for the name used up the timeout. The walk of the folder then failed with the context's bare error, so no file was there to report the real one.

## Fix
A walk that is out of time gives the name's failure if there is one, and otherwise says that the time is up, which is exit 4 too.

## Test
`TestAPutOfAFolderThatWaitedInVainForAKeeperSaysSo` in `internal/keeper/tests/names`.
