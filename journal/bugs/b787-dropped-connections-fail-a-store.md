# B787: after a router forgets a client's connections, its next store fails

Status: open. Effect: requests.

## How it showed
Found by a tester who attacked the fix of [B760](b760-dropped-connections-held-up-a-read.md), on real processes. A router silently dropped a gateway's open connections, and let new ones through.
All three keepers were sound, yet a POST got 503 after 30 s, in two runs of two: "no keeper could answer" (P28). The next POST passed in 45 s.
With no drop it passed at once, and with only the connections to hosts dropped, in 45 s. 6c635dc gave the same 503, so B760's fix is not the cause, and should stay.

## Cause
An offer and the `Hello` that checks on it both take kept connections, which are dead (`callKeeper` in `client/keeper.go`). So each keeper is given up after 10 s.
B760's fix then closes its other connections. But three keepers have used up the 30 s that a store with no deadline has (`retryPolicy.refused`), and none is asked again.

## Fix
None was tried: it was found too late to test one. The `Hello` could go on a new connection, or a store could ask once more after its idle connections have been closed.

## Cost
None.

## Tests
`TestAStoreGetsPastKeptConnectionsThatARouterHasDropped` in `client` is expected to fail. `TestAStoreUsesKeptConnections` is the same without the drop.

## Attacked
There is no fix to attack.

## Known issue
If a router silently drops the open connections of a gateway or another long-lived client, its next store can fail after 30 s with "no keeper could answer", though the keepers are sound.
Nothing is lost, and the file is not acknowledged. Store it again.
