# B5013: a crowd of readers that shares a slow path can have honest hosts replaced

Status: partly fixed. Effect: repair.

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

## What is left
A model that tested the fix made the slow link the readers'. On real processes, hosts had `--up 100mbit`, and 280 readers shared one path of 24 Mbit/s. In two runs, 6 and 4 shelves of honest hosts were called lost and moved. With 40 readers none was.
`readersWait` in `internal/host` wants an upload that is over 80% full. Slow readers take every turn and leave the link idle, so the test read waits behind them with no excuse.

No fix was tried. A host could also say that readers wait when many callers hold all of its turns, and turns keep ending. One idle caller holds at most four fifths of them.

By reading, the excuse is also cheaper than the cost above says. With n−k liars in one group it takes only one honest host that is full or away, and `servesCrowd` then excuses those liars in all of their groups.

Expected failure: `TestACrowdOnASlowPathCostsNoHonestHostItsSeat`.

## Known issue
Hundreds of readers of one file behind one slow path, as at a campus, can have its hosts' shelves moved to others. Run fewer reads at once from such a place.
