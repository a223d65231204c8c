# B76: reads that shared a slow link gave up on honest hosts

Status: partly fixed.

## How it showed
On fake time, with the reader's own link at 0.25 Mbit/s, six fetches gave up although k honest hosts were serving. It needs no liar: with n−k hosts dead,
64 of 64 fetches of 600 KiB at once failed with `some were too slow`. With 16 at once and n−k hosts silent or lying, 2 failed. The six were not replayed.

## Cause
A request timed out if it was silent for long, or averaged under 512 bytes a second. The allowance for a crowded link took that link to be 1 Mbit/s at least,
and the least rate had no allowance at all. Some hundred requests on a slower link each get less than that.

## Fix
A fetch's request does not time out while the reader's link is bringing 64 kbit/s or more, and that request has had about its share of it (`crowdedOut` in `gather/lateness.go`).
Spare hosts are asked as before, and rebuilds are unchanged.

## What is left
A link that is full drops packets, and a new connection can then miss the 30 seconds that it has for its handshake. With processes, a download of 0.25 Mbit/s, and 16 of 24 hosts
dead or paused, `get --list` of 20 files of 150 kB failed 10 in one run and 5 in another. With `--timeout 5m` it had 16 when the time was up. Two changes were each tried once, and not kept:

| change | result | why not |
|---|---|---|
| two minutes for a handshake, at both ends | all 20, in 217 s | strangers could hold a connection four times as long, and every node would wait that long for a dead one |
| 2 files at once, in place of 16 | all 20, in 109 s | it would slow a restore on a fast link |

So the likely fix is a restore that narrows as its link fills, as a store does. It is not built.

## Cost
While other reads go on, a reader waits longer for a silent host that it cannot do without: until its link has brought 128 KiB for each request under way.

## Tests
`TestReadsThatShareASlowLinkOfOursDoNotGiveUpOnTheirHosts`. `client`'s `TestAReadWaitsForConnectionsThatOurOtherReadsCrowdOut` is expected to fail.

## Attacked
A second reader tried it with processes and a shaped link, which drops packets as the test's link does not, and found what is left above.

## Known issue
On a very slow link, such as 0.25 Mbit/s, many reads at once can keep each other from connecting, and a file with no host to spare then fails as `unavailable` though k of its hosts are running.
Nothing is lost, and no wrong byte is returned. Run `get --list` again, which keeps the files that it has, or fetch a few files at a time.
