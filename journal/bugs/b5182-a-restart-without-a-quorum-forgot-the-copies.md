# B5182: a keeper with no quorum forgot its copies at a restart, and files were then lost

Status: fixed.

## How it showed
A model that tested the core found it on real processes, in two runs of two, at 2 of 6. Two keepers of three were dead. Four holders died in turn, and the third keeper had each shelf [copied](../copies-without-a-quorum.md).
That keeper was restarted, and five more hosts died, one in each deadline. Nothing more was copied, though hosts were free, and the file was lost (P521, P4, P11).

## Cause
The copies were recorded only in the keeper's memory. After a restart it counted only the catalog's seats. So it found under half of them in reach and did not act, and it passed over a group with fewer than k of its first holders.

## Fix
A keeper with no quorum asks each host, once in an outage, for its shelves that have no seat. When a seat's holder is missing, it challenges such a shelf, and takes it for the seat's copy if it passes (`stopgap/earlier.go`).
It asks only hosts that no other keeper looks after.

To save the copies on the keeper's disk was the other way. But that disk may be full or lost in the same fault, and another keeper could not use it.

## Cost
An inventory of each host for each keeper and outage, and a challenge for each copy. A keeper reads up to 65,536 shelves of a host, and remembers up to 4,096 with no seat.
After a restart it names the copies to readers only from its second survey, which is two graces later. Until then a reader finds them by asking the hosts.

## Tests
`TestAKeeperThatRestartsWithoutAQuorumFindsItsCopiesAndMakesMore` in `internal/keeper/tests/repair`.
