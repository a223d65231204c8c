# B2283: a large upload that meets the quota midway leaves its first parts charged

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients stored three files of 500 MiB under a quota of 700 MiB. `put` was charged 539 MB for good, and stored none.
A gateway stored and charged a part of a POST of 600 MiB, with a `Content-Length`, under a quota of 300 MiB (P121, P111).

## Cause
An offer told the keeper only of the rest of its own file, and a stream's told of nothing.

## Fix
A client queues its files in parts, and each offer also counts what the files ahead still lack. That sum can be too high, as when those are duplicates. So a file that is refused waits for them to end, and tries again alone. Nothing waits unless the quota is short.

## What is left
No quota is reserved, so other stores can use up what a large file was going to need. And a stream, such as a body at the gateway or the S3 front, is refused only when it meets the quota.
To refuse it by its length was tried and undone: a stream cannot be read ahead, so a changed file whose other parts the swarm had got 403, though it fitted.

Both may be limits. Until a stream has been read, nobody can know which of its parts are free, so any early refusal refuses some that fit. And to keep quota for a file from other machines' stores takes a reservation in the catalog, with a lease, which is a new feature.

A model that did not write this argument tried to break it, by reading. It holds. The bug stays open, since a reservation would mend the second case, though that is a new feature.

## Tests
`TestFilesInPartsThatFitTheQuotaOnlyAloneDoNotShareIt` in `internal/keeper/tests/store`. Beside it, `TestAStreamOfKnownSizeThatIsOverTheQuotaUsesNoneOfIt` and `TestAnotherStoreLeavesAFileInPartsItsQuota` are expected to fail.
