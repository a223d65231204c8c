# B2283: another store can use up the quota of a large file that is under way, whose parts stay charged

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients stored three files of 500 MiB under a quota of 700 MiB. `put` was charged 539 MB for good, and stored none.
A gateway stored and charged a part of a POST of 600 MiB, with a `Content-Length`, under a quota of 300 MiB (P121, P111).

## Cause
An offer told the keeper only of the rest of its own file, and a stream's told of nothing.

## Fix
A client queues its files in parts, and each offer also counts what the files ahead still lack. That sum can be too high, as when those are duplicates. So a file that is refused waits for them to end, and tries again alone. Nothing waits unless the quota is short.
The gateway and the S3 front pass a body's length with `WithKnownSize`. `WithExpectedSize` could not serve, since a wrong one may cost only time (P201).

The cost: a stream cannot be read ahead, so all that follows its first new part must fit the quota, even if the swarm has some of it.
No quota is reserved. Streams, small files and other programs can still use up what a large file was going to need.

## Tests
`TestFilesInPartsThatFitTheQuotaOnlyAloneDoNotShareIt` and `TestAStreamOfKnownSizeThatIsOverTheQuotaUsesNoneOfIt` in `internal/keeper`.
