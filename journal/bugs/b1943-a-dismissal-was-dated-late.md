# B1943: the shelves of a host that failed its readers were dated from its second verdict

Status: fixed.

## How it showed
A model that ran seed 33013 of `drill promises` saw one slot of a trickling host rebuilt after 30.2 s of the 30 (P4). The host began at 48 s, first lost a shelf at 71 s, and was dismissed at 80 s, just after a keeper was killed.
That shelf then took 14 s to move, on cores that were all busy. The log does not say why.

## Cause
A dismissal was dated a grace before the verdict that preceded it, which was at 71 s here. So the planner believed that most of the deadline was left, and `status` would have warned late.

## Fix
The complaints that a keeper adds against a host's other shelves have the date of the first, and so have the losses and the dismissal that follow.

## Tests
`TestAHostThatFailsAllItsReadersInAStormIsDismissedAfterTwoChecks` in `keeper/audit`.
