# B696: 16 files on silent or very slow hosts hold up the rest of a list

Status: open.

## How it showed
Found by the tester of [B431](b431-a-restore-crowds-a-slow-link.md)'s fix, on real processes. A list had 60 files with three of their four hosts paused, under a code that needs two, and then 100 files on healthy hosts.
`get --list --timeout 30s` restored none, and nor did 3a3fd73. That breaks "a file that fails stops no other" (P15). Behind 60 files whose hosts were off, all 100 came.

## Cause
A restore has at most 16 fetches in flight, and takes files in the order of the list. A host that a fetch cannot do without gets 20 seconds and then a grace, even in the first pass through the list.

## Fix
None has been tried. [B695](b695-slow-hosts-held-up-a-restore.md)'s does not reach beyond 16 fetches, and a higher limit would only take a longer list.
A fetch that brings nothing could give up its place and go to the end of the list. It would have to be told from one that waits on a full link, or [B76](b76-reads-gave-up-on-a-slow-link.md) would be back.

## Cost
None.

## Tests
`TestManyFilesOnSilentHostsStopNoOther`, in `internal/app/bulk`, is expected to fail.

## Attacked
There is no fix to attack.

## Known issue
`get --list` fetches at most 16 files at once. If that many are waiting for hosts that are silent or very slow, the files after them wait too, and if `--timeout` ends first they are reported as failed though they could be read.
Nothing is lost. Give a longer timeout, or run it again with those first files moved to the end of the list.
