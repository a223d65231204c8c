# B1162: two seats that kept failing stopped the repair of the rest of their group

Status: fixed.

## How it showed
Found by the simulator: seed 20351 at 94cfec7 broke `repaired` (P4, P58). A lost shelf that its own holder could have rebuilt was not ordered for 100 minutes. Every free host was a liar.

## Cause
A group with only k sources has two rebuilds at a time. The two oldest losses went from liar to liar, and took those places again each time that they failed.

## Fix
A seat does not wait for a host's second try at a seat that has failed more often (`readersBefore` in `keeper/repair/planner`).
At first the failures were counted only in memory, so it came back under a keeper that kept restarting (seeds 51637 and 51927 at 2e387c5).
The hosts that have failed a loss are now saved in the group's record (`group.Loss`), and the next keeper begins with them.

## Cost
Such a group's sources can have more than two rebuilds reading from them, but only after hosts have failed there.
Up to 16 more writes to the catalog for a loss. A storm makes them only for endangered groups.

## Tests
`TestTwoSeatsThatKeepFailingDoNotKeepTheLastSourcesFromTheOthers` and `TestAKeeperThatKeepsRestartingRemembersWhoHasFailedASeat` in `planner`.

## What was tried
To go by the age of the loss instead. An old loss then put 16 rebuilds on its last k sources.
