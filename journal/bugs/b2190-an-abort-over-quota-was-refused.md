# B2190: after a Complete was refused over quota, the upload's Abort got 403

Status: fixed.

## How it showed
A model that tested S3 gave the clue, and a test on real processes showed it. The upload stayed in the front's memory for a day.

## Cause
Every failure of a version's store counted as unsure. An Abort settles that with an empty version, which the quota refused too.

## Fix
A version that is denied before any commit was tried is not unsure.

## Tests
`TestLimits/abort_over_quota` in `s3`.
