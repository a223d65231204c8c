# B93: the drill's judge excused a revoked key too widely

Status: fixed.

## How it showed
A second model wrote three records in which a revoked key was let in, and the judge passed all: disks that are lost one at a time, over three deadlines; disks that were lost before the
revocation was confirmed; and a keeper with an empty disk that admits the key while every host is down. This was a fault of the check of P62 and P72. The product has not been seen to do any of them.

## Cause
`allForgot` in `verdict/stores.go` excused the key once every node had lost its disk at some time since the revocation, or was down. The reason for the excuse holds only if
no node could have passed the revocation on in between.

## Fix
The judge follows which nodes must know, from the moment at which the revocation was confirmed. A node forgets with its disk, and a keeper and a host that are in touch for a grace tell each other.
The key is excused only if some host runs, and every node that must know is down.

## Cost
None.

## Tests
`TestVerdicts` in `internal/drill/verdict` has a story for each of the three, from "a revocation is lost with every disk" on, and others in which the excuse still holds.

## Attacked
A model that wrote none of the fix read `allForgot` and `stillKnow`, and found no record that they wrongly excuse. No new record was tried. The judge is no part of the running system.
