# B3693: nothing in `status` showed that an epoch was tagged while files were being stored

Status: fixed.

## How it showed
By reading, and then [on real processes](../trying-to-forge-a-sum.md): while files came, the share was under 1 in 14 of 15 looks.

## Cause
Files of open groups count as not yet tagged, and a network that keeps storing nearly always has some. The runbook waits for a `tagged_share` of 1 before extra keepers go, and so does P385's scope, which may then never end.

## Fix
`status` also gives `files_to_tag`, which leaves out open groups, and the runbook waits for that to be 0. That is where P580 ends P385's scope.
`tagged_share` keeps its meaning. It is true, since those files have no tags yet, and scripts wait for 1 to know that new files have them.

## Tests
`TestStatusShowsThatTaggingIsOverWhileFilesAreBeingStored` in `internal/keeper/tests/proofs` replaces the expected failure, which had asked for a share of 1. `TestOldSumsAreOnlyHints` wants the count above 0 in a new epoch.
A model that did not write the fix read the test, and noted that it checks only `files_to_tag`: the share still stays under 1 while files come.
