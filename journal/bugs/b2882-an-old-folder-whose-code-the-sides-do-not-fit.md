# B2882: an old copy of the admin's folder cannot overrule, if the swarm's sides do not fit its code

Status: fixed.

## How it showed
A second model tried it on real processes. The folder was copied at 4 of 6. The code then became 2 of 6, and two sides were signed.
From the copy, `keeper announce --overrule` said that a file cannot survive the loss of one of 2 sides, and named `invitation sides`. That command and `code` both refused, and named `--overrule`.

## Cause
Overruling kept the swarm's sides, but went back to the copy's code.

## Fix
Such a copy now [takes the swarm's set](../an-old-folder-takes-the-newest-set.md). One that must overrule keeps the swarm's code too, if the sides need it.

## Tests
`TestAnOldFolderCanOverruleThoughTheSidesDoNotFitItsCode` in `internal/app/cli`.
