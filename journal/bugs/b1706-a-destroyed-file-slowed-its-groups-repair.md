# B1706: one destroyed file slowed the repair of its whole group

Status: fixed.

## How it showed
In [seeds 31201 and 33012 of the drill](../runs-of-the-check.md), rebuilds in a group with a destroyed file kept passing a limit of one turn, and a seat whose host had died waited past the deadline.

## Cause
This is from reading, as those runs cannot be replayed. Every shelf of such a group fails its proof, so the planner took the group to be on its last k sources. It rebuilt two shelves at a time, and gave each extra move one turn.
A rebuild can wait half a grace for a stalling host to supply the destroyed file, which is longer than that turn.

## Fix
A group that can be rebuilt only from lost shelves is not rationed, if over k of its holders are quick (`readsLostShelves` in `planner`).

## Cost
If those shelves are empty, up to n rebuilds fail at once, and not two at a time.

## Tests
`TestShelvesThatAllLackOneFileAreRebuiltTogether` in `planner`.
