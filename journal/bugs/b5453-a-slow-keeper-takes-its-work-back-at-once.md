# B5453: a keeper that is too slow for its proofs takes its work back within seconds

Status: fixed.

## How it showed
A model gave one of three keepers a link for 22% of its proofs, with 1,600 shelves on each host and a deadline of 30 s. It gave up its work after about 90 s, and took it back within 8.
Proofs came to be 142 s overdue (P13). That was with f8d5595a, and later builds do the same.

## Cause
With no hosts it has no lag, so it seems fit. The turns that its hosts have missed then count as another keeper's, so it sees no lag for a whole further round. The others had no time to catch up.

## Fix
A keeper that gives up its work for being far behind rests for a deadline, and for twice as long each time that happens again, up to a day (`RestForLag` in `keeper/judge`). So the others catch up, and its hosts are not overdue when it tries again.
If no other keeper is left, it works at once, as before.

The missed turns of new hosts still do not count as a keeper's own lag. If they did, the sound keeper that takes them over would seem far behind, and give up its work in turn.

## Cost
A keeper that was only behind for a while, or has been mended without a restart, is idle for that long.

## Tests
`TestAKeeperThatWasFarBehindRestsForLongerEachTime` in `internal/keeper/node`. It replaces an expected failure that asked for the missed turns to count. The case was not run again on real processes.
