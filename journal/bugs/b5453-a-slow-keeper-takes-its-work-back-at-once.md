# B5453: a keeper that is too slow for its proofs takes its work back within seconds

Status: open. Effect: repair.

## How it showed
A model gave one of three keepers a link for 22% of its proofs, with 1,600 shelves on each host and a deadline of 30 s. It gave up its work after about 90 s, and took it back within 8.
Proofs came to be 142 s overdue (P13). That was with f8d5595a, and later builds do the same.

## Cause
With no hosts it has no lag, so it seems fit. The turns that its hosts have missed then count as another keeper's, so it sees no lag for a whole further round. The others had no time to catch up.

## What was tried
Nothing yet. A keeper that is behind could go by how overdue its hosts are, and its first rest could be longer.

## Tests
Expected failure: `TestAKeeperThatIsBehindSeesHowOverdueItsNewHostsAre` in `internal/keeper/judge`, for the second half of the cause.

## Known issue
`status` warns that proofs are overdue, and stores wait. Stop that keeper, or give it more processor or a faster link.
