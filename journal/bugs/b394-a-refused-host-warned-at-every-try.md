# B394: a refused copy of a host logged its warning at every try

Status: fixed.

## How it showed
Found by reading B303's fix, and shown on real processes by another model. A copy of a running host logged the same warning at each try to join, every two beats. No data was at risk.

## Cause
A host logs a problem once, and any ping ended the problem. The keeper pings the copy before it refuses it.

## Fix
A refusal stands until a join succeeds, or fails for another reason (`host/join.go`).

## Cost
None.

## Tests
`TestAHostThatIsRefusedSaysSoUntilItHasJoined` in `internal/host` fails without the fix. With it, the copy in the first case warned once.

## Attacked
By another model, on real processes. A copy and its original were each refused in turn, and each joined once the other was killed. Each refusal was logged once, and `host status` dropped its warning after the join.
