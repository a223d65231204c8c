# B760: after a router forgot a client's connections, a read waited six minutes and failed

Status: fixed.

## How it showed
Found by a model that tested the client, on real processes. A router silently dropped a gateway's open connections, and let new ones through.
All 24 hosts were sound, yet a GET got 503 after 350 s, in two runs of two (P3, P9). A new process over the same link read the file at once.

## Cause
A call takes a kept connection, and dials only if that fails with an error. A dropped connection gives none. After 20 s of silence the search
was repeated with a limit of five minutes, on the next kept connections, which were as dead.

## Fix
When a call is given up after 4 s or more, the connections to that peer that have been idle for as long are closed too (`conn.abandon` in `rpc/conn.go`). The next call dials.

## Cost
More handshakes with a peer that was only slow. The first calls after such a drop still wait for their time limits, so that read takes about half a minute.

## Tests
`TestAReadGetsPastKeptConnectionsThatARouterHasDropped` in `client` fails without the fix. On real processes the same GET passed in 32 to 34 s, in three runs of three.

## Attacked
By a model that wrote none of it, on real processes. Eight GETs at once after a drop all passed within 31 s, in two runs. Their bytes were compared in one, and were right.
With only the connections to hosts dropped, a store passed in 45 s. With those to the keepers dropped too, it failed after 30 s, as it does with 6c635dc: [B787](b787-dropped-connections-fail-a-store.md).
Drops between keepers and hosts were not tried, nor was the cost in handshakes measured.
