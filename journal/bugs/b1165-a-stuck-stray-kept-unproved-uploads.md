# B1165: a stray that had to stay kept a vanished client's slots too

Status: fixed.

## How it showed
Found by the simulator: seed 24019 at d620e9f broke `space-back` (P44).

## Cause
The host was frozen while its group was sealed empty, so it missed the seal, which frees the uploads that nobody has challenged. Its shelf could not be dropped either, since it kept a slot that another store had had proved.

## Fix
A host that refuses a drop for such slots frees its unproved uploads (`handOver` in `host/handover.go`). No file can have been acknowledged on those, and a keeper could already free them by a seal.
To send the stray the seal instead could replace a longer list from a history that the catalog has lost.

## Tests
`TestAStrayThatMustStayFreesWhatNobodyChallenged` in `internal/host`.
