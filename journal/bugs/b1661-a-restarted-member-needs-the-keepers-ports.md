# B1661: a member that restarted got no vote while it could not call the other keepers' main port

Status: fixed.

## How it showed
A model that compared the documents with the promises found it. The runbook said "Restart no member meanwhile", against P76.

## Cause
A member that starts must catch up before it votes (P10). It asked the others, and copied their catalog, only through port 7400, though etcd's ports might be open.

## Fix
Members answer those two calls on etcd's peer port too, and one that gets no answer on either port tries the other next (`quorum/fallback.go`). A first byte tells such a connection from raft's.
The keys, the protocol and the call back are checked as on the main port.

## Cost
Where the main port drops packets, the first call each way times out, which takes a few seconds, and at most 15 for the call back. A member that runs 0.1.0 has no second way in.

## Tests
`TestAMemberThatReachesOnlyTheOthersEtcdGetsItsVoteBackAfterARestart` in `catalog/quorum`.
