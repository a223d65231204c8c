# B1425: a stolen keeper's key can have an honest host replaced

Status: open. Effect: repair.

## How it showed
Found by the simulator. Seed 12073358 at 779d6422 broke `not-robbed`, as one of 400 fresh seeds. The same plan passed at a later commit, where goroutines run in another order.

## Cause
From the trace: a thief, whose key was still in the set, had a host open a shelf under a label with a later mark, and copy another host's slots to it. Two minutes later the only keeper restarted.
It took that shelf for a move that its catalog had missed, had it proved, and gave it the seat. The old holder kept its shelf, and no slot was lost.

Seed 283 was checked again by a second model, which logged what the keeper weighed. The label that won had the thief's marks: the holder's revision plus 2^20, and order 100.
Both keepers had just restarted, with nothing lost, and the holder was sound. The seat moved before any keeper had logged that the catalog had gone back: the revision was past the end of its generation, so `Forgot` held of it in the scan that follows a restart.
With `thief-orders` taken out, the plan passed under four schedules of four.

## Why it is no limit
It was called one, since the label cannot be told from one that a true keeper signed before the catalog went back in time. A second model found that this holds only if the catalog may have gone back.
Here the keeper had only restarted, and no [witness](../witnesses-of-each-write.md) knew of a lost write. And even a true label need not displace a holder that still proves its whole shelf.
The rule is `winsSeat` in `keeper/recovery`.

A thief can also write a seat to the catalog, as any keeper may. That is [B48](b48-stolen-key.md), and needs a way to etcd's ports, which this does not.

## What was tried
We let a label displace a sound holder only if the catalog had found that it went back. The seat still moved. The label's host shows its mark at the restart, and the keeper logs that the catalog has gone back in time, as after a true loss.
So the fix must be in what a keeper believes of one host's mark, against its witnesses. To ignore such a mark would give up a defence against [B55](b55-the-admins-word.md), which is a wrong answer.

[A second attempt](../unmerged/b1425-attempt.patch) let no label displace a holder whose shelf names all the same slots. The expected failure then passed. But seed 170844, in which a slow host is robbed so, failed just as before.
And after a true restore the seat would stay with an old holder on its own word, though it had lost the seat for a lie, and the true holder would be robbed. It was not kept.

## Tests
`TestALabelOfAnInventedHistoryTakesNoSeatAtARestart` in `internal/keeper/tests/members` is expected to fail. Without the label its restart moves no seat.
The judge has no excuse for this, so a seed with `thief-orders` and a keeper's restart can fail again. Seed 283 does, and is in `.ci/known-failures`.
