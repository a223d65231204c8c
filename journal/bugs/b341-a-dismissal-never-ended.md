# B341: a dismissal never ended for a host whose seats could not move

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, on real processes. In a swarm of n hosts, one host's disk could not be opened for a few graces, and it was dismissed for failing its readers. The disk came back
whole, and `host status` said that it could start afresh in a day. Well after that day it was still `gone`, `stat` called its slots lost (P25), and every store was refused (P28). Where a router that refused new connections had brought the dismissal about, `holdfast unban` ended it at once.

## Cause
A dismissal ran out only when a host with no seats joined again. A host that still had seats was judged by whether it had ever been dismissed since it was last good, and with no free host its seats never move.

## Fix
Both go by whether the dismissal is still in force (`reviewStanding` in `members/standing.go`). After the day the host proves its shelves, like any other that was gone.

## Cost
A host that starves its readers, and whose seats nobody could take, counts as good again after a day, until it has failed three more reads. During the day, such a swarm still takes no stores unless the admin runs `unban`.

## Tests
`TestADismissalEndsAfterADayThoughTheHostStillHasItsSeats` in `keeper/tests/proofs`.

## Attacked
By a model that wrote none of it, on real processes. The first case passed: the host was good again after its day. One break: the fix also holds a host that earned its dismissal while it was leaving, and `unban` did not lift that
([B401](b401-a-dismissal-that-unban-did-not-lift.md)). Not tried: a host that still starves its readers when the day ends.
