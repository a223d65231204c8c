# B293: a timeout threw away a large file that had all but arrived

Status: fixed.

## How it showed
`get --list` was run with 31 timeouts of 10 to 130 ms, each on a part of 30 MB that lacked 100 bytes. Four runs left neither the file nor the part. The guide says that a large file goes on from where it stopped (P19).
Found by a model that tested the fix of B218.

## Cause
Whether a part was worth keeping was judged by the count of progress. A timeout during the check of the part's start was taken for a mismatch, which sets that count back.

## Fix
The part's size on the disk decides. The same 31 runs now lose none.

## Cost
None.

## Tests
`TestATimeoutWhileAPartIsCheckedKeepsThePart`, in `internal/app/bulk`.

## Attacked
A second model ran `get --list` of 30 MB 88 times, with timeouts of 20 to 400 ms, up to three times on one part. Thirty timed out. No part of 16 MiB or more shrank or went, and no file was wrong.
