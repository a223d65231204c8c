# B787: after a router forgets a client's connections, its next store fails

Status: fixed.

## How it showed
Found by a model that attacked the fix of [B760](b760-dropped-connections-held-up-a-read.md), on real processes. A router silently dropped a gateway's open connections, and let new ones through.
All three keepers were sound, yet a POST got 503 after 30 s, in two runs of two: "no keeper could answer" (P28). The next POST passed in 45 s.
With no drop it passed at once, and with only the connections to hosts dropped, in 45 s. 6c635dc gave the same 503, so B760's fix is not the cause, and should stay.

## Cause
An offer and the `Hello` that checked on it both took kept connections, which were dead. So each keeper was given up after 10 s.
B760's fix then closed its other connections. But three keepers had used up the 30 s that a store with no deadline has, and none was asked again.

## Fix
When a `Hello` is late, the client sends another on a new connection (`client/upload/keeperwatch.go`). If only that one is answered, it closes all its idle connections, to hosts too, and asks the next keeper.

## Cost
The first store after a drop still takes about eight seconds longer, as a late `Hello` may merely have lost packets. If the offer took the only kept connection to its keeper, the `Hello` finds nothing wrong,
and the offer waits for its own time limit, as it did before. That takes a drop within ten seconds of the last store, since a later store begins with a `Hello`.

## Tests
`TestAStoreGetsPastKeptConnectionsThatARouterHasDropped` in `client` fails without the fix. `TestAStoreUsesKeptConnections` is the same without the drop. The fix was not run on real processes.
