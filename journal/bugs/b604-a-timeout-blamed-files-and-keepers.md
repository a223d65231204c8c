# B604: a timeout on a healthy swarm blamed the keepers, or the file

Status: fixed.

## How it showed
Found by a model that tested the clients, on real processes, with no fault. `put --timeout 2s` of 20,000 files exited 4, and said that no keeper could answer (P15). `verify --timeout 5s` of a long list said the same,
or told its user to store a whole file again.

## Cause
A call that the timeout cut short after milliseconds, or that never began, was reported as if it had failed.

## Fix
A store that runs out of time is `busy` if a keeper has answered an offer of the same client in the last three seconds. `verify` says of a file that it had no time for that it had not been verified yet.

The same model saw a data race in a build with the race detector: a search's goroutine read a field that the search's next run wrote again, with the same value. It now has its own copy. No test shows that race.

## Cost
A store whose keepers all failed in the last three seconds of its time is `busy`, not `unavailable`.

`verify --json` still prints a line for every file that it had no time for, since its output serves as a list. That comes after the timeout, and took 25 s for 600,000 lines on a busy machine. The plain form stops on time. See [B722](b722-verify-json-outlasts-its-timeout.md).

## Tests
`TestAStoreThatRunsOutOfTimeBlamesNoKeeperThatHasJustAnswered` and `TestAVerifyThatRunsOutOfTimeBlamesNeitherFilesNorKeepers` in `client` fail without the fix. In the model's cases, `put` now exits 5, and `verify` blames nothing.

## Attacked
By a model that wrote none of it, on real processes. With the only keeper paused, `put` and `verify` still exit 4 and say that no keeper could answer.
With three of a file's four hosts paused, `verify --timeout 30s` exits 4 and names those hosts, but now says that the file had not been verified yet, where it said that too few slots were proved. Nothing was called whole by mistake.
