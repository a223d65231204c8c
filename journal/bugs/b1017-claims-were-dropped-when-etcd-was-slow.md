# B1017: claims to seats were dropped when etcd was slow

Status: fixed.

## How it showed
Of a lost catalog's 24 million seats, 97% were back after 7.5 minutes, and the rest took three more. The missing ones were nearly all the seats of a few groups, and a few dozen rebuilds began.

## Cause
One member of etcd was over ten seconds behind, so its keepers' writes timed out, and each took its group's claims with it. That is by the pattern: such failures are not logged.
Every host then waited for claims that were gone, and second inventories wrote the seats one by one.

## Fix
Such claims go back into the queue.

## Tests
`TestClaimsThatEtcdWasTooSlowForAreWrittenLater` in `internal/keeper/recovery`.
