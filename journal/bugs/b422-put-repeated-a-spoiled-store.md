# B422: `put` repeated a store that had left all the copies that it may

Status: fixed.

## How it showed
A model that tested the clients read it in the code. With a stand-in for the client, `put --timeout` of three spoiled files made twelve stores. Each may leave 18 copies, and B42's known issue says 18 in all.
It was not shown on real processes: with every proof to the client dropped by a firewall, each file left one copy, with or without the fix.

## Cause
Such a store ends as `busy`. `put` makes those again after a crowd (B355), and again in the second round of a run with a timeout.

## Fix
The error matches `client.ErrSpoiled`, and `put` takes that as final.

## Cost
Such a file fails before its timeout, as it did when it was stored alone. A store that fails for another reason first still starts its count anew, as B42 now says.

## Tests
`TestAStoreThatWasSpoiledIsNotMadeAgain` in `internal/app/bulk`, and `TestAStoreThatHostsKeepSpoilingLeavesFewCopies` in `internal/keeper/tests/store`.

## Attacked
By a model that tested the fixes, and wrote none of them, mostly by reading: the error reaches `put` from a store alone, from a batch and after a timeout, and keeps its code. With `ErrSpoiled` taken out, the keeper's test fails.
No way was found to spoil a store on real processes, so the fix has still not been seen at work there.
