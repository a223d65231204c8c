# B696: files on very slow hosts can hold up the rest of a `get --list`

Status: partly fixed. Effect: requests.

## How it showed
Found by the model that tested [B431](b431-a-restore-crowds-a-slow-link.md)'s fix, on real processes. A list had 60 files with three of their four hosts paused, under a code that needs two, and then 100 files on healthy hosts.
`get --list --timeout 30s` restored none, and nor did 3a3fd73. That breaks "a file that fails stops no other" (P15). Behind 60 files whose hosts were off, all 100 came.

## Cause
A restore has at most 16 fetches in flight, and takes files in the order of the list. A host that a fetch cannot do without gets 20 seconds and then a grace, even in the first pass through the list.

## Fix
If all 16 fetches have brought nothing for two seconds, while other files wait and a keeper answers within 250 ms, those that have yet to find their files give up their places
and go to the end of the queue (`bulk/fetchwindow.go`). A file does so once in a pass, and then has its full time. The keeper's answer tells silent hosts from a full link, so [B76](b76-reads-gave-up-on-a-slow-link.md) stays fixed.
All hosts may be merely late, so the two oldest fetches stay, and the two seconds grow by the longest that any file took to be found.

On real processes, with the list above, none of the 100 healthy files came in 30 s before the fix, and all after it. With no timeout, and the hosts woken after 25 s, all 160 came. Each was run once.

Two more causes were fixed later, and shown on fake time only:
- Hosts that trickle kept the link from being idle, so their fetches did not give way. Now they do if all 16 bring under 64 KiB a second while a keeper answers as soon as on an idle link.
- A file that failed was tried again only when every other file of its pass had ended. A checker saw this in seed 110009 of the check's `catalog-away` (P18): the keepers were down for two seconds, and three
  restores ended 14 to 26 s later with errors from that outage. The next pass now begins once every file has had its turn (`bulk/restorerounds.go`).

## What is left
A fetch that had found its file did not give way at first, for fear of throwing away its start. It does now: all 16 have brought under 64 KiB a second, so little is lost, and a file of 16 MiB or more keeps its part.

Fetches still give way only while a keeper answers within 250 ms. That may be a limit, and is [B767](b767-a-bad-start-leaves-a-restore-crowding-its-link.md)'s: a keeper that is further away looks just like a queue on our own link, and to end fetches that only wait for that link would throw away all of its work. A second model did not accept that argument, so the bug stays open.

A restore was also slow to widen if it went on with a keeper that was further away. Each keeper is now timed against its own best answer.

## Cost
Each 13 files on silent hosts still delay the rest by two or three seconds, after about 14 s in which the restore widens. Such files are asked for twice in a pass.

## Tests
In `internal/app/bulk`: `TestManyFilesOnSilentHostsStopNoOther` fails without the fix. `TestNoFetchGivesWayWhileTheKeepersAnswersQueue` and `TestFilesThatGaveWayAreRestoredAndHostsThatAreAllLateCostLittle` guard its limits.
`TestManyFilesOnSlowHostsStopNoOther` and `TestOneFileOnSilentHostsKeepsNoOtherFromASecondTry` fail without the two later fixes.
`TestManyFilesOnSlowHostsStopNoOtherWhenSomeKeepersAreFurtherAway` fails without that last fix. `TestManyLargeFilesThatTrickleStopNoOther` has the files that were found, and as its expected failure the far keeper.
A second model found that the first test took any 61st fetch for the healthy file, and so passed if stuck files were tried again at once and no other began. It now goes by content ID, and fails then.
The fix had also changed its keeper's delay from 0 to 50 ms. It now runs with both.

## Attacked
By a model that did not write it, on real processes. Behind 60 files on paused hosts, all 600 healthy files came within 30 s, and none with 6c635dc. With all hosts 3.5 s late from the start it was as fast as 6c635dc,
with or without two files on paused hosts. No host was called slow for a fetch that gave way. But after some fast files, two on silent hosts make all those on late hosts give way: that is [B785](b785-late-files-give-way-behind-two-silent-ones.md).

## Known issue
`get --list` fetches at most 16 files at once. Files on silent or trickling hosts give way within seconds, unless the keepers take over 250 ms to answer.
If 16 such files hold their places, those after them wait, and if `--timeout` ends first they are reported as failed though they could be read. Nothing is lost. Give a longer timeout, or run it again with those first files moved to the end of the list.
With some keepers 100 ms away, such files often held up the rest on real processes too. That has not been run again since each keeper is timed by itself.
