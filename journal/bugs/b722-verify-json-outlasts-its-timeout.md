# B722: `verify --json` of a long list ends after its timeout, if its output is slow

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients saw it, and [B604](b604-a-timeout-blamed-files-and-keepers.md) recorded it as a cost. On real processes, `verify --json --timeout 5s` of 300,000 files ended after 8.4 s, and the plain form after 5.1 s (P18).
No line was false: those after the timeout say that the file had not been verified yet.

## Cause
It prints a line for each file that it had no time for. It also complained of each on standard error, and sorted the worst failures again for each.

## Fix
Such files are only counted on standard error. The same case then took 7.4 s. Each was run once, on busy cores.
The lines cannot be left out, since the output serves as the next list, and may replace the only one. So verifying now stops early, by 10 µs for each file of the list.
With twice that, and timeouts of 5 and 12 s, the same case ended after 2.9 and 7.4 s, where 779d6422 took 6.4 and 13.2 s.
If the whole timeout is shorter than the disk takes to write the list, no program can be both on time and complete. This one is complete.

## Cost
A second of the timeout for each 100,000 files.

## Tests
`TestFilesThatVerifyHadNoTimeForAreListedAndOnlyCounted` and `TestVerifyInJSONEndsAtItsTimeout` in `internal/app/cli`. The second once gave no time at all, which no fix could pass.

## Attacked
By a model that did not write it, on real processes, with lists of up to 1.5 million files. Written to a file, the output had a line for each, and the exit status was 4.
A pipe has only ten seconds after the timeout ([B372](b372-a-steady-pipe-outlasted-the-timeout.md)): through `cat`, all of 300,000 lines came, but only 1,452,410 of 1.5 million.
The exit status is then 4 as well. Standard error says that a pipe was waited for, and nothing in the list showed that it was short. So `get --list` of it exited 0 with files missing, which is a wrong answer.

## A list shows that it is cut short
With a timeout, each line has `nth` and `of`. A list whose lines run in order from the first and stop early has a bad line, so its files are restored and the command fails (`TestAListThatATimeoutCutShortShowsIt`).
A closing line would not do: a list that lacks it looks like an old one. An opening line would be taken for a file by scripts. Lines that were picked with `grep` pass, unless they are just the first few.

## Reopened
A model that wrote none of the fix showed that at 20 ms a write, 1,000 lines ended 20 s late. The lines that follow the timeout now go in writes of 16 KiB (`TestVerifyInJSONEndsAtItsTimeoutOnASlowDisk`).
An output can still be slower than the 10 µs allow for. No program can foresee that: it may have had no line to write until then, and a disk can slow down at any moment.

## What is left
A model that wrote none of the fix reopened this. It need not be foreseen: the command could stop at the timeout and fail, as it does for a pipe, or write the unverified lines first. So P18 can be kept.
We still finish a list that goes to a slow disk. It may replace the only one, and to be late loses nothing. What is left is that lateness.
[To stop ten seconds after the timeout](../unmerged/b722-attempt.patch) was tried and undone. That is still late, and a command that was paused for 12 s then wrote 2 lines of 60,000 to a fast disk.
The same test has the expected failure, with an output that takes 20 ms for each line.
