# B771: a keeper that was cut off from a host and from that host's keeper had no relay, and its repairs stopped

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes. One keeper of three could reach neither a second keeper nor one of that keeper's hosts, as when they share a site. The third keeper reached both.
If that was the only free host and a holder died, the first keeper's groups were still short of a slot after two deadlines, in two runs of two (P4, P50).
With hosts to spare, the host lost 4 and 3 of its 13 new seats, though it was honest and `good` (P33).

## Cause
[B560](b560-one-broken-link-stopped-a-keepers-repairs.md)'s fix allowed only a host's own keeper as the relay to that host, and the connection to a relay is direct.

## Fix
If a host's keeper needs a relay itself, any third keeper may be the relay to that host (`relaysFor`, in `relay/relay.go`). The host's own keeper must still hear it, and still uses no relay for it.

## Cost
None in messages. A third keeper can now delay calls to such a host, which had no path before. It can forge nothing, and a call that fails on the way counts as no stall.

## Tests
`TestAShelfIsRebuiltOnAHostWhoseKeeperIsOutOfReachToo` in `internal/keeper/tests/keepers` fails without the fix. On real processes, once each: the loss was repaired in 17 s, of a deadline of 48, and the host kept all of its 20 new seats.

## Attacked
By a model that wrote none of the fix, on real processes, with a deadline of 48 s. The loss was repaired in 17 s if the third keeper was of the previous release, and in 16 s if the host's own keeper was (one run each).
With four keepers, of which one of the two possible relays could not reach the host either, it took 35, 29 and 16 s. The relay is drawn at random, so more such keepers could make a repair late. That was not run.

The fix does not help a keeper that needs two relays to reach the host's keeper, which is [B776](b776-keepers-that-are-two-relays-apart.md).
