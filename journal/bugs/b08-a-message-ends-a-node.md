# B8: one line of an inventory crashed the keepers, again at every restart

Status: fixed.

## How it showed
A new key joined, and its inventory named a true group with index -1 and `Void`. Its keeper panicked, the host passed to the next
keeper, and that one panicked too: 28 crashes in 30 s.

## Cause
`Record.IndexOf` gives -1 for a host with no seat, so the keeper took the shelf for the host's own, and read `Seats[-1]`. Nothing checked
an index where it was decoded, no background work survived a panic, and the simulator's liars change one field at a time.

## Fix
- The path itself was closed when recovery was rewritten as `Reconcile`, which checks the index against n.
- A `ShelfID` with an index that no code has does not decode. The other indexes in messages are checked as they are decoded too
  (`api/bounds.go`). Counts were already checked by each handler, and lengths by `rpc` and `codec`.
- A panic in a handler, a keeper's task or tick, a host's loop, a rebuild or a gateway's read fails that work alone (`system/guard`). It is logged with its stack,
  at most once in ten seconds, and a keeper's own `status` warns of it. Locks are freed, and waiters told, in deferred calls.
- Only the `holdfast` program survives a panic. A test or a simulator's seed ends at one, even in a handler, and a swarm of
  real processes fails its test or drill if any node has logged one.

The catalog's mirror and etcd are not guarded: they read only what keepers wrote, and must not go on from half a change.
Nor are the client library's own goroutines, which a gateway uses, or those that only carry a call (`api.Ask`, `gather`'s poll of loads). No reply is known to make one panic.

## Cost
None measured. A host's reply with one impossible index is refused whole.

## Tests
`TestAnImpossibleIndexIsRefusedAsItIsDecoded`, `TestAStrangersInventoryCannotEndAKeeper`, `TestNodesOutliveTheirPanics`, `TestAPanicFailsOnlyTheReadThatMetIt`,
`TestCloseReportsALoggedPanic`, and those of `guard`.
`FuzzNodes` sends a real keeper and real hosts requests and replies with several wrong fields each. With the old path put back, it met this
panic in 12 runs of 16.

## Attacked
A second model found that a panic in a read ended a gateway, that one in a look-up left every later reader of that file waiting, and that the drill looked for panics only in the logs
of nodes that it had itself started; all three are mended. `TestNodesOutliveTheirPanics` fails without the guard on a keeper's tasks, goroutines or moves, but does not reach the one on a host's rebuild.
