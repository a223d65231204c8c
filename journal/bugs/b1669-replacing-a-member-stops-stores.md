# B1669: replacing a member stops stores and repairs until the other members have been restarted

Status: open. Effect: requests.

## How it showed
A model that compared the documents with the promises found it. P75 says that keepers can be removed one at a time and the quorum is never lost. The guide says to stop all the members.

## Cause
Members with different lists ignore each other (`quorum/talk.go`), so a change founds a new cluster from the old one's disks. A fix would use raft's own change of members. None has been tried.

## Tests
Expected failure: `TestAMemberIsReplacedWithoutARestartOfAllTheOthers` in `catalog/quorum`.

## Known issue
Take [the guide's steps](../../docs/keepers.md#add-and-remove-keepers) at once. Fetches go on, and nothing is lost.
