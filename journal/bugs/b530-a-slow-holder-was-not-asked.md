# B530: a slow holder was taken to lack a file that it had, and lost its seat

Status: fixed.

## How it showed
Found by the simulator: seed 71412 at 1f399a5 broke `not-robbed`. That was first put down to the judge. A developer who wrote none of the code traced it again, and the ledger shows that the
host had every slot of its shelf throughout. A file that hosts had proved and no client had committed joined the group's list. One holder was honest and took minutes over each answer.
Eleven minutes later its seat went to another host. No slot was lost.

## Cause
Before a list grows, every shelf of the group is asked what it keeps, but for those of silent hosts. A slow host counts as silent between two answers, so it was not asked, and its seat was given a hole for the file.
To show that there is no hole takes a repair in place. That waited for the host's inventory, and takes three answers, so another host rebuilt the shelf first.

## Fix
A host that has answered late within a grace is asked too (`mayAnswer` in `keeper/recovery/extend.go`), as the audits already do.

## Cost
A file joins its list later, by up to two graces, if its group has such a host. That was already so whenever the host did not count as silent at that moment, or stalled on purpose. The file is not denied meanwhile.
A holder that is really away is still given the hole, and repairs it in place when it is back.

## Tests
`TestASlowHolderIsAskedBeforeItIsTakenToLackAFile` in `recovery`. With the fix added to 1f399a5 the seed passes: the file is listed 165 s later, and the host keeps its seat.

## Attacked
Only read, by a model that wrote none of the fix, and saw no way to break it.

Another ran it on real processes, at a deadline of 30 s. A restored catalog lacked a file, and one holder's replies were 0.7, 1.5 or 3 s late. The file was listed each time, and every `get` succeeded meanwhile.
The holder kept its seat at 0.7 and 1.5 s, once by a repair in place. At 3 s it was gone, as under the previous release, and the file was listed about 5 s later than there.
The previous release kept the seat at 1.5 s too, so these runs look for harm from the fix, and do not show the bug.

A model that tested the operator's tools restored a catalog that lacked four files, under a 2-of-5 code, while three of their five holders were paused for 1 to 3 s at a time. Five seconds later those went on so, stayed paused, or were killed: one run each.
Each time the files were listed within a second of `end-wait`, every `get` succeeded, and all five slots came back. One shelf moved in the run whose holders went on answering; why was not traced.
