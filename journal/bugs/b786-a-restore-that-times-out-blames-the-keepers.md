# B786: a restore that runs out of time says that no keeper could answer

Status: open.

## How it showed
Found by a tester of the clients, on real processes, with no fault (P15). In each of six runs, `get --list --timeout 1s` of 100,000 files said of 49 to 227 of them that no keeper could answer in time.
Two runs ended with the advice to check the connection and the keepers. 6c635dc prints the same lines. `verify --json` gave that advice in one of six runs with longer lists.

## Cause
That of [B604](b604-a-timeout-blamed-files-and-keepers.md), whose fix did not reach `get`. A look-up that the timeout cut short, or that never began, is reported as one that got no answer (`failure` in `client/search.go`).

## Fix
None has been tried. As a store does, a search could blame the keepers only if none has lately answered the same client.

## Cost
None.

## Tests
`TestAFetchThatHadNoTimeBlamesNoKeeper`, in `client`, is expected to fail.

## Attacked
There is no fix to attack.

## Known issue
When `--timeout` ends a `get --list`, the files that it had no time for are said to have failed because no keeper could answer, though the keepers are well. The exit status, 4, is right. Run it again, and it goes on from there.
