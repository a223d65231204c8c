# B1448: a lost part could not be stored again, though the quota had room for it

Status: fixed.

## How it showed
A model that tested the clients spoiled the first of five parts. `put` exited 6, with room for 3.5 parts.

## Cause
An offer counts the bytes that follow it, so that a file over the quota uses none of it. That included parts that the swarm had, which are free.

## Fix
After such a refusal, the client looks up the next part and the last. If the swarm has either, it looks up the rest, and offers again without those that are known. A refusal now costs two parts' reads.

## Tests
`TestALostPartNeedsOnlyItsOwnRoomInTheQuota` in `internal/keeper/tests/store`.
