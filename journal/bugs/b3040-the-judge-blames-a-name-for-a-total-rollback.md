# B3040: the drill's judge blames a name for a rollback of every node

Status: fixed.

## How it showed
Seed 3040011 of the simulator broke `names`, as one of 100 fresh seeds. All 15 nodes, hosts and keepers, went back to before the name's first write, while its writers were at work. They then wrote version 1 again.

## Cause
No node had anything left of the earlier versions, so none could know of them. `remembered` excuses that for files, and `names` has no such rule.

## Fix
An earlier rule (2ed4523c) was [taken back](../taking-back-excuses.md), since it did not look at the disks. The record now says to which moment a rollback went.
A write is not owed if it ended after that moment, one rollback took every keeper and every host that had run since, and no disk has any slot left that came in between.
That covers a name's slots without knowing which they are. The cases that demand a violation after other rollbacks are unchanged.

## Tests
`TestANameMayBeginAgainOnceEveryNodeHasForgottenIt` in `internal/drill/verdict` has the excuse, and five near stories that are still blamed.
