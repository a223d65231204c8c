# B23: `verify --list` exited 1, "can be read", for a list with a lost file

Status: fixed.

## How it showed
A list had a file that lacked a slot, and after it one that could not be read. `verify --list` exited 1, which the guide calls harmless.
In a long list the first failure is nearly always of the harmless kind. `get --list`, `put` and `stat` hid failures in the same way.

## Cause
The commands exited with the code of their first failure, and their summary named only the first ten. A `verify` that was interrupted
exited 1 whatever it had found until then, and `purge --yes` exited 1 whatever its failures were.

## Fix
The worst failure gives the exit status, also when a command ends early (`cli/failures.go`). The order is `not_found`, `unavailable`,
`denied`, `busy`, `usage`, `failed`. The summary counts the failures by code, names the ten worst, and quotes the worst.

## Cost
The summary's wording has changed.

## Tests
`TestTheExitCodeIsThatOfTheWorstFailure`, `TestAnEarlyEndHidesNoWorseFailure`, and the list `mixed` in `e2e/testdata/files.txtar`.

## Attacked
A second model undid the ranking, which fails its test, and verified a list of sound and unreadable files with processes. Nothing broke.
