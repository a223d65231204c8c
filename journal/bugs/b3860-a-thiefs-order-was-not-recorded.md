# B3860: the drill's thief ended a temporary shelf by an order that was not recorded

Status: fixed.

## How it showed
Simulator seed 9100384 at 9bc13c75 broke `kept` and `trash`: a host put a temporary slot in its trash before its term, with no order in the trace. No file was lost, and the slot was rebuilt.

## Cause
The thief's attempt at a purge begins with a drop, to get a nonce. One in six of its messages is changed at random, and this one came to say that the group had ended. A stolen key can do that (P393).
But the purge is forbidden, so the drill recorded the whole deed as a probe that was refused, and not as an order.

## Fix
That drop never says so. The thief has three other deeds that do, and those are recorded. The judge is unchanged.

## Tests
The same plan, at that commit with only this change, has the same events up to that moment, keeps the slot, and passes.
