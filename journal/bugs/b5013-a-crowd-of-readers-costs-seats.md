# B5013: a crowd of readers on slow links can have honest hosts replaced and suspended

Status: fixed.

## How it showed
A model that tested the limits found it on real processes, with uplinks of 4 Mbit/s and a deadline of 15 minutes. With 600 readers of one new file, 53 of 168 slots had moved after ten minutes, and 9 of 36 running hosts were suspended or gone (P8, P670).
The crowd then went to their successors. With 40 readers, who fill the same links, no seat was lost.

## Cause
Keepers pass a host's queue of readers (`awaitTurn` in `rpc/turns.go`). But a test read uses a new anonymous key, so that the host cannot tell it from any other, and so it waits behind the crowd.
`prober.ask` in `gather/probe.go` takes a read that was only ever told that it is queued for one that was withheld. Only the load of repair excuses that.

## Fix
A host says in its ping that its upload is full and readers are queued. Its own word excuses nothing, or it could plead a queue and starve its readers.
But readers leave a queue while k other hosts of the group have none. So a test read is void only while, in some group of that host, fewer than k holders answer and have no queue (`servesCrowd` in `keeper/audit`).
One of the others is then honest, or liars have that group already. Wrong bytes and failed proofs count as before, and the complaint stays open until a read is served.

Two designs lost. If test reads passed the queue, a host could serve only those. And no order of turns bounds the wait of a reader that looks like all the others.

## Cost
A host that starves its readers is not found for as long as one of its groups has a true crowd, which takes the whole upload of over n−k hosts. The excuse ends with the crowd, and has no other limit: one would move the honest hosts' seats in a long crowd.
A host that knows no limit of its upload, given or found, never says that it is full.

## Tests
In `internal/keeper/tests/reads`, `TestACrowdOfReadersCostsNoHonestHostItsSeat` was the expected failure. `TestHostsThatPleadAQueueAndStarveTheirReadersLoseTheirSeats` has n−k liars.
On real processes, with 280 readers at 2 of 6, no shelf was called lost and no slot moved, in one run of five and a half minutes. The default code with 600 readers was not run again.
