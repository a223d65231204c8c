# B1504: Complete can confirm an upload of over 1 GiB whose part has just been lost

Status: fixed.

## How it showed
A model that tested the fixes to S3 found it on real processes. Over n−k slots of a part were spoiled before the Complete, which then replaced a sound key (P90, P94).

## Cause
What a client has stored itself is not proved again, however long ago that was.

## Fix
Complete asks the keepers about each part, and refuses one that cannot be read with `InvalidPart`.

A loss that keepers had not found yet still passed. So every part is now proved again by its hosts. If one cannot be read, Complete fails with `ServiceUnavailable`.
At first only a random GiB was proved, since more would outlast an S3 client's wait, and a model that wrote none of the fix reopened the bug.
The wait is now met as Amazon meets it. After ten seconds, the Complete of an upload of over 1 GiB or 128 parts gets 200, then a space every ten seconds, and then the result or the error.

## Cost
Hosts read all of an upload once more at its Complete. A caller that uses no S3 library must read the body of such an answer, as it must at Amazon.

## Tests
`TestInterruptedWrites/copy_of_a_lost_object` and `TestACompleteOutlastsItsCallersTimeout` in `s3`. `TestAJoinedContentWithALostPartIsNotWritten` and `TestALargeJoinedContentWithALostPartIsNotWritten` in `internal/keeper/tests/names`.
