# B76: reads that shared a slow link gave up on honest hosts

Status: fixed.

## How it showed
On fake time, with the reader's own link at 0.25 Mbit/s, six fetches gave up although k honest hosts were serving. It needs no liar: with n−k hosts dead,
64 of 64 fetches of 600 KiB at once failed with `some were too slow`. With 16 at once and n−k hosts silent or lying, 2 failed. The six were not replayed.

## Cause
A request timed out if it was silent for long, or averaged under 512 bytes a second. The allowance for a crowded link took that link to be 1 Mbit/s at least,
and the least rate had no allowance at all. Some hundred requests on a slower link each get less than that.

## Fix
A fetch's request does not time out while the reader's link is bringing 64 kbit/s or more, and that request has had about its share of it (`crowdedOut` in `gather/lateness.go`).
Spare hosts are asked as before, and rebuilds are unchanged.

A link that is full also drops packets, and a new connection can then miss the 30 seconds that it has for its handshake. So a search that fails for want of hosts is repeated,
up to ten times, if our other reads were using the link meanwhile and the keepers say that k of its hosts are answering (`client/locate/search.go`).

With processes, a download of 0.25 Mbit/s, and 16 of 24 hosts dead or paused, `get --list` of 20 files of 150 kB had 9 of them before that change, and all 20 in each of two runs after it, in 412 and 495 s.
Two other changes had been tried, and not kept:

| change | result | why not |
|---|---|---|
| two minutes for a handshake, at both ends | all 20, in 217 s | strangers could hold a connection four times as long, and every node would wait that long for a dead one |
| 2 files at once, in place of 16 | all 20, in 109 s | it would slow a restore on a fast link |

## Cost
While other reads go on, a reader waits longer for a silent host that it cannot do without: until its link has brought 128 KiB for each request under way. One that cannot
connect to hosts that the keepers reach takes up to five minutes more to fail. A restore on such a link is still several times slower than one of two files at a time would be.

## Tests
`TestReadsThatShareASlowLinkOfOursDoNotGiveUpOnTheirHosts`, and `client`'s `TestAReadWaitsForConnectionsThatOurOtherReadsCrowdOut`.

## Attacked
A second model tried the first fix with processes and a shaped link, which drops packets as the test's link does not, and found the failed handshakes.

A model that tested repair, and wrote none of the code, ran `get --list` with processes at 0.25 Mbit/s, with 8 hosts of 24 dead and 8 paused, and had all 20 files in 182 s. The client's test fails without the repeated search.
