# B722: `verify --json` of a very long list ends after its timeout

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients saw it, and [B604](b604-a-timeout-blamed-files-and-keepers.md) recorded it as a cost. On real processes, `verify --json --timeout 5s` of 300,000 files ended after 8.4 s, and the plain form after 5.1 s (P18).
No line was false: those after the timeout say that the file had not been verified yet.

## Cause
It prints a line for each file that it had no time for. It also complained of each on standard error, and sorted the worst failures again for each.

## Fix
Such files are only counted on standard error. The same case then took 7.4 s. Each was run once, on busy cores.

## What is left
The lines themselves. The output serves as the next list, and may replace the only one. To stop at the timeout would drop the remaining files from it, which is worse than to end late.

## Cost
None.

## Tests
`TestFilesThatVerifyHadNoTimeForAreListedAndOnlyCounted` in `internal/app/cli`. `TestVerifyInJSONEndsAtItsTimeout` is expected to fail.

## Attacked
By a model that did not write it, on real processes, with lists of up to 1.5 million files. Written to a file, the output had a line for each, and the exit status was 4.
A pipe has only ten seconds after the timeout ([B372](b372-a-steady-pipe-outlasted-the-timeout.md)): through `cat`, all of 300,000 lines came, but only 1,452,410 of 1.5 million.
The exit status is then 4 as well. Standard error says that a pipe was waited for, and nothing in the list shows that it is short.

## Known issue
After its `--timeout`, `verify --json` still prints a line for each file that it had no time for, so that its output is a whole list. That takes about a second for each 100,000 files.
It asks no host or keeper meanwhile. The plain form stops on time. Send that list to a file: a pipe gets only the lines that it takes within two to ten seconds.
