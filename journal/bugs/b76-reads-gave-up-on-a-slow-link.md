# B76: reads that shared a slow link gave up on honest hosts

Status: fixed.

## How it showed
On fake time, with the reader's own link at 0.25 Mbit/s, six fetches gave up although k honest hosts were serving. It needs no liar: with n−k hosts dead,
64 of 64 fetches of 600 KiB at once failed with `some were too slow`. With 16 at once and n−k hosts silent or lying, 2 failed. The six were not replayed, and it was not tried with processes.

## Cause
A request timed out if it was silent for long, or averaged under 512 bytes a second. The allowance for a crowded link took that link to be 1 Mbit/s at least,
and the least rate had no allowance at all. Some hundred requests on a slower link each get less than that.

## Fix
A fetch's request does not time out while the reader's link is bringing 64 kbit/s or more, and that request has had about its share of it (`crowdedOut` in `gather/lateness.go`).
Spare hosts are asked as before, and rebuilds are unchanged.

## Cost
While other reads go on, a reader waits longer for a silent host that it cannot do without: until its link has brought 128 KiB for each request under way.

## Tests
`TestReadsThatShareASlowLinkOfOursDoNotGiveUpOnTheirHosts`.
