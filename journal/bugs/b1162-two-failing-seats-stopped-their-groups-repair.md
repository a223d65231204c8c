# B1162: two seats that kept failing stopped the repair of the rest of their group

Status: partly fixed. Effect: repair.

## How it showed
Found by the simulator: seed 20351 at 94cfec7 broke `repaired` (P4, P58). A lost shelf that its own holder could have rebuilt was not ordered for 100 minutes. Every free host was a liar.

## Cause
A group with only k sources has two rebuilds at a time. The two oldest losses went from liar to liar, and took those places again each time that they failed.

## Fix
A seat does not wait for a host's second try at a seat that has failed more often (`readersBefore` in `keeper/repair/planner`).

## Cost
Such a group's sources can have more than two rebuilds reading from them, but only after hosts have failed there.

## Tests
`TestTwoSeatsThatKeepFailingDoNotKeepTheLastSourcesFromTheOthers` in `planner`.

## What is left
The failures are counted in memory, so it comes back under a keeper that restarts every few minutes: see [B1315](b1315-rare-mixes-of-faults.md).
