# B1504: Complete can confirm an upload of over 1 GiB whose part has just been lost

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that tested the fixes to S3 found it on real processes. Over n−k slots of a part were spoiled before the Complete, which then replaced a sound key (P90, P94).

## Cause
What a client has stored itself is not proved again, however long ago that was.

## Fix
Complete asks the keepers about each part, and refuses one that cannot be read with `InvalidPart`.

A loss that keepers had not found yet still passed. So the parts are now also proved again by their hosts: all of an upload of up to 1 GiB, and a random GiB of a larger one. If one cannot be read, Complete gives 503.

## Tests
`TestInterruptedWrites/copy_of_a_lost_object`, and `TestAJoinedContentWithALostPartIsNotWritten` in `internal/keeper`.

## What is left
A model that wrote none of the fix reopened this. Parts beyond a random GiB are not proved again, so one that was lost before the Complete began can pass, if keepers have yet to find the loss. That takes over n−k of its hosts.
It was called a limit, since to prove them all would outlast an S3 client's wait. That is a cost. Only a part that is lost during the proofs is beyond any check.
Expected failure: `TestALargeJoinedContentWithALostPartIsNotWritten` in `internal/keeper`.
