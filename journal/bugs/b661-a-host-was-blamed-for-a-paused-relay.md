# B661: a host was blamed for a paused relay

Status: fixed.

## How it showed
Found by a model that tested the fix of [B560](b560-one-broken-link-stopped-a-keepers-repairs.md), on real processes, before any release had it. A keeper was rebuilding shelves on a host through a relay.
The relay was paused, and the direct link came back. The honest host was given a stall, and became `slow` (P33).

## Cause
A first proof waited a grace on the relay. The keeper then tested its direct link, to see whose fault that was, and the link worked. An order for a repair in place was judged in the same way.

## Fix
The error of a relayed call says so, and names the relay (`rpc.ErrRelayed`). Neither judgement holds such an error against the host (`repair/move.go`).

## Cost
None. A host that drops a keeper's packets could already get no stall from it, and is judged by its own keeper. The move still fails after a grace, and is made again.

## Tests
`TestAHostIsNotBlamedForAProofThatItsRelayHeldUp` in `internal/keeper/tests/keepers` fails without the fix. On real processes the host stayed `good` in three runs, but in none did the pause catch a proof, which takes milliseconds.

## Attacked
A model paused the relay and mended the direct link, once, on real processes. Three orders to rebuild failed with errors that named the relay. The host stayed `good`, and the loss was repaired in 14 s.
This pause caught no first proof either.
