# B1414: `put --name` made a name that could not be restored

Status: fixed.

## How it showed
A model that tested names stored the file `state`, and later a folder of that name, with `--remove`. Every restore then exited 1.

## Cause
The check for clashing paths saw only those of one run, or of a list.

## Fix
`put --name` checks each path against the latest version, and refuses a new clash (`bulk/clashes.go`). It also refuses standard input under a folder's path, and a step of over 255 bytes.
Replacing the old path was not chosen, as `put` changes only the paths that it is given (P172).

S3, an earlier release or two stores that race can still make a clash. `get --name` then gives the path to whichever was written to last, restores the other as `PATH.~1~`, and says so.

## Tests
`TestAllThatANameTakesCanBeRestored` in `e2e` fails without the fix.
