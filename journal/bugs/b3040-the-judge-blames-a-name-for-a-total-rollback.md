# B3040: the drill's judge blames a name for a rollback of every node

Status: open. Effect: tests.

## How it showed
Seed 3040011 of the simulator broke `names`, as one of 100 fresh seeds. All 15 nodes, hosts and keepers, went back to before the name's first write, while its writers were at work. They then wrote version 1 again.

## Cause
No node had anything left of the earlier versions, so none could know of them. `remembered` excuses that for files, and `names` has no such rule.

## Why it is open
`names` had such a rule (2ed4523c). It was [taken back](../taking-back-excuses.md), since it could hide a fault of the product, and a test of the judge now demands a violation here.
A safe rule must show from the disks that no slot or commit note of the lost versions is left, as `remembered` does for files. The record does not say which slots are a name's.

## Tests
`TestANameMayBeginAgainOnceEveryNodeHasForgottenIt` in `internal/drill/verdict` is expected to fail.

## Known issue
A seed with `name-writers` during a `rollback` of every node can fail though the product is right.
