# B5453: proofs are overdue whenever a keeper that is too slow for them takes its work back

Status: partly fixed. Effect: repair.

## How it showed
A model gave one of three keepers a link for 22% of its proofs, with 1,600 shelves on each host and a deadline of 30 s. It gave up its work after about 90 s, and took it back within 8.
Proofs came to be 142 s overdue (P13). That was with f8d5595a, and later builds do the same.

## Cause
With no hosts it has no lag, so it seems fit. The turns that its hosts have missed then count as another keeper's, so it sees no lag for a whole further round. The others had no time to catch up.

## Fix
A keeper that gives up its work for being far behind rests for a deadline, and for twice as long each time that happens again, up to a day (`RestForLag` in `keeper/judge`). So the others catch up, and its hosts are not overdue when it tries again.
If no other keeper is left, it works at once, as before. It also wakes if no other is fit: see [B5720](b5720-a-resting-keeper-left-work-with-a-broken-one.md).

## What is left
The missed turns of new hosts still do not count as a keeper's own lag. If they did, the sound keeper that takes them over would seem far behind, and give up its work in turn.
So a slow keeper does not see how overdue the hosts are that it takes on. And each of its tries leaves its share of the proofs overdue again, though ever more seldom. No test shows that P13 holds with such a keeper.

## Cost
A keeper that was only behind for a while, or has been mended without a restart, is idle for that long.

## Tests
`TestAKeeperThatWasFarBehindRestsForLongerEachTime` in `internal/keeper/node`. It tests only the length of the rests.
`TestAKeeperThatIsBehindSeesHowOverdueItsNewHostsAre` in `keeper/judge` is the expected failure. It was deleted with the fix, and brought back when a model that checked the tests noticed.

## Known issue
A keeper that is too slow for its proofs rests, and tries again ever more seldom. During each try its hosts' proofs are late. Give it a faster link or processor, or remove it.
