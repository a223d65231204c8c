# B2882: an old copy of the admin's folder cannot overrule, if the swarm's sides do not fit its code

Status: open. Effect: requests.

## How it showed
A second model tried it on real processes. The folder was copied at 4 of 6. The code then became 2 of 6, and two sides were signed.
From the copy, `keeper announce --overrule` said that a file cannot survive the loss of one of 2 sides, and named `invitation sides`. That command and `code` both refused, and named `--overrule`.

## Cause
Overruling keeps the swarm's sides, but goes back to the copy's code. A fix would keep the swarm's code too in this case.

## Known issue
Stores, reads and repairs go on, but the copy can sign nothing. Make a new copy of the folder after each change of code.

## Tests
`TestAnOldFolderCanOverruleThoughTheSidesDoNotFitItsCode` in `internal/app/cli` is expected to fail.
