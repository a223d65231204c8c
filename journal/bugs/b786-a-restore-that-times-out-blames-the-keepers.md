# B786: a restore that runs out of time says that no keeper could answer

Status: fixed.

## How it showed
Found by a model that tested the clients, on real processes, with no fault (P15). In each of six runs, `get --list --timeout 1s` of 100,000 files said of 49 to 227 of them that no keeper could answer in time.
Two runs ended with the advice to check the connection and the keepers. 6c635dc prints the same lines. `verify --json` gave that advice in one of six runs with longer lists.

## Cause
That of [B604](b604-a-timeout-blamed-files-and-keepers.md), whose fix did not reach `get`. A look-up that the timeout cut short, or that never began, is reported as one that got no answer (`failure` in `client/locate/search.go`).

## Fix
A search that its caller's time ends blames the keepers only if they owe the client an answer to a look-up, and have either never given one or kept it waiting for three seconds (`overdue`, used in `client/locate/search.go`).
Otherwise it says that the file had not arrived yet. In the model's case, none of six runs blamed a keeper.

## Cost
If the keepers all fail in the last three seconds of the timeout, they are not blamed. The exit status is the same. At a short deadline the three seconds are as little as one.
`verify` was not changed. It blamed no keeper in twelve runs with 100,000 lines, but was not run again with the longer lists.

## Tests
`TestAFetchThatHadNoTimeBlamesNoKeeper` and `TestAFetchBlamesKeepersOnlyOnceTheirAnswerIsOverdue`, in `client`, fail without the fix. The second also checks that silent keepers are still blamed.

## Attacked
By a model that did not write it, on real processes. On a healthy swarm no run blamed a keeper, where each did before the fix. With all three keepers paused or killed, before the command or seven seconds before its timeout,
they were blamed as before, for one file and for a list. But the rest of a long list is now printed file by file: that is [B768](b768-a-restore-that-times-out-prints-every-file-left.md). The new tests passed 500 runs, and the package's tests two with the race detector.
