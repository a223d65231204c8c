# B1661: a member that restarts gets no vote while it cannot call the other keepers' main port

Status: open. Effect: requests.

## How it showed
A model that compared the documents with the promises found it. The runbook says "Restart no member meanwhile", against P76.

## Cause
A member that starts must catch up before it votes (P10). It asks the others, and copies their catalog, through port 7400 (`quorum/talk.go`), and does not try etcd's ports, which may be open. No fix has been tried.

## Tests
Expected failure: `TestAMemberThatReachesOnlyTheOthersEtcdGetsItsVoteBackAfterARestart` in `catalog/quorum`.

## Known issue
While `status` says that a keeper "needs etcd to exchange news of hosts", mend the links before you restart a member.
