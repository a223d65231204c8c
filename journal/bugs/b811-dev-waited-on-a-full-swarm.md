# B811: `dev` never became ready on a swarm that was full

Status: fixed.

## How it showed
`drill storm --true-weight --link 1200kbit` fills a swarm on fast links, and starts it again on slow ones. The second `dev` never wrote `swarm.json`.

## Cause
`dev` waited until every keeper would take a store. A swarm that holds more than it could heal in time takes none.

## Fix
`status` has a field `full`: stores are refused, and only for lack of room or of links to heal with. `dev` counts such a swarm as ready.

## Cost
None.

## Tests
`TestDevResumesASwarmThatIsFull` in `e2e`.
