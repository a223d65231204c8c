# B5044: with no keeper, one silent host makes `ls` of a name take over a minute, or time out

Status: open. Effect: requests.

## How it showed
A model that tested the core found it on real processes. The keeper was dead, and one of eight hosts, which held nothing, was silent, as a machine is that has been switched off.
`ls NAME@N` took 20 s, and `ls NAME` 68 to 75 s, where they take 0.1 s and 5 s. With a `--timeout` below that they exited 4, and did not name the host (P89, P101).

## Cause
Any host may have another version with the same number, so each search waits 10 s for the silent one (`candidatesAt` in `client/names/history.go`). A version takes two searches in a row, and `Name.Highest` about four more.
Each waits for the same host afresh, and `Highest` drops what it has found if the time runs out.

A client could remember who has missed a sweep, and ask for two numbers in one. That has not been tried.

## Tests
Expected failure: `TestWithNoKeeperASilentHostThatHoldsNothingDelaysNoName` in `internal/keeper/tests/names`.

## Known issue
With no keeper, give `ls` and `get --name` a `--timeout` of some minutes. Reads by content ID are not delayed.
