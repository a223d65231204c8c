# B1425: a stolen keeper's key can take an honest host's seat

Status: limit.

## How it showed
Found by the simulator. Seed 12073358 at 779d6422 broke `not-robbed`, as one of 400 fresh seeds. The same plan passed at a later commit, where goroutines run in another order.

## Cause
From the trace: a thief, whose key was still in the set, had a host open a shelf under a label with a later mark, and copy another host's slots to it. Two minutes later the only keeper restarted.
It took that shelf for a move that its catalog had missed, had it proved, and gave it the seat. The old holder kept its shelf, and no slot was lost.

## Why it is a limit
Until the key is removed, its label cannot be told from one that a true keeper signed before the catalog went back in time. The thief could also have written the seat to the catalog itself.
The judge has no excuse for this, so a seed with `thief-orders` and a keeper's restart can fail again.
