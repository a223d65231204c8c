# B1310: a move that was called off left the seat's own shelf without its assignment

Status: fixed.

## How it showed
Found by the simulator: seed 28269, just before b11e632, broke `not-robbed`. After a lost catalog, two seats of an honest host were taken for vacant, and filled. No file came nearer to loss.

## Cause
A second copy of the keepers had recovered those groups outside a recovery scan. It ordered a rebuild for each seat that was still vacant, and twice drew the host that had that very shelf.
The order's label replaced the shelf's assignment. The host's inventory gave it the seats a moment later, so the moves were called off, and nothing signed a new assignment before the catalog was lost.

## Fix
If a move is called off and its host has the seat, the keeper asks for that host's inventory, which has the shelf proved and assigned (`endRebuild` in `keeper/repair/move.go`).
Another keeper's host still waits for its next inventory, as it does for any assignment that does not arrive.

## Tests
`TestAShelfWhoseAssignmentAnOrderReplacedIsLookedAtAgain` in `keeper/repair`. With the fix the seed passes, and both shelves are assigned again within a second.
