# B5450: a keeper that was far behind on proofs kept its work

Status: fixed.

## How it showed
A model that tested [the changes for storms](../keepers-in-a-storm.md) gave one of three keepers a link for 22% of its proofs, with 1,600 shelves on each host. Proofs were three deadlines overdue, but it reported a lag of 3 s, and never gave its hosts to the others (P13). No release had this.

## Cause
A challenge that had been open for long counted as held up by its host, though it had waited in the keeper's own queue. The hosts' windows bound that wait, so the lag never reached a grace.

## Fix
While a keeper is behind, only a silent host's delay is left out of its lag. On real processes it then gave up its work, in one run. [B5453](b5453-a-slow-keeper-takes-its-work-back-at-once.md) is what happened next.

## Tests
`TestTheTurnsThatAKeeperMissesWhileBehindAreItsLag` in `internal/keeper/judge`.
