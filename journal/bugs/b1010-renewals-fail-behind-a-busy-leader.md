# B1010: keepers lost their sessions while etcd's leader was busy

Status: fixed.

## How it showed
While a catalog of 24 million seats was written again, about half of 32 keepers lost their sessions. None that was connected to the leader did.

## Cause
A follower passes a lease's renewal to the leader. Etcd's handler for those first waits until the leader has applied all that is committed, and fails after a second.
The leader's own clients are not made to wait.

## Fix
A member answers a renewal that is passed to it as it would its own client's.

## Tests
`TestAFollowerRenewsALeaseWhileTheLeaderIsBehindWithItsWrites` in `internal/keeper/catalog/quorum`.
