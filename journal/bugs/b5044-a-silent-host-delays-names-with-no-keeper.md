# B5044: with no keeper, one silent host makes `ls` of a name take over a minute, or time out

Status: fixed.

## How it showed
A model that tested the core found it on real processes. The keeper was dead, and one of eight hosts, which held nothing, was silent, as a machine is that has been switched off.
`ls NAME@N` took 20 s, and `ls NAME` 68 to 75 s, where they take 0.1 s and 5 s. With a `--timeout` below that they exited 4, and did not name the host (P89, P101).

## Cause
Any host may have another version with the same number, so each search waits 10 s for the silent one (`candidatesAt` in `client/names/history.go`). A version takes two searches in a row, and `Name.Highest` about four more.
Each waits for the same host afresh, and `Highest` drops what it has found if the time runs out.

## Fix
A client remembers which hosts it has waited for in vain, until they answer. Later sweeps still ask them. But a search for every version of a number, or for a guess, ends once only those are left and have had a second.
A search for a number that is needed, and of which nothing has been found, still waits in full. So does any read of a file. A timeout now gives the highest version found: see [B5560](b5560-a-search-that-timed-out-denied-a-name.md).

A model that tested this found that `ls` no longer outlasted 12 s in which all hosts were silent. So a sweep that no host has answered ends no search early.

## What it costs
A host that has missed a sweep, and then takes over a second to answer, is not heard on the question whether there is a higher version.

## Tests
`TestWithNoKeeperASilentHostThatHoldsNothingDelaysNoName` in `internal/keeper/tests/names`.
