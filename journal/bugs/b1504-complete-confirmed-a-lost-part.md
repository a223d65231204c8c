# B1504: Complete confirmed an upload whose part had been lost

Status: fixed.

## How it showed
A model that tested the fixes to S3 found it on real processes. Over n−k slots of a part were spoiled before the Complete, which then replaced a sound key (P90, P94).

## Cause
What a client has stored itself is not proved again, however long ago that was.

## Fix
Complete asks the keepers about each part, and refuses one that cannot be read with `InvalidPart`.

A loss that keepers had not found yet still passed. So the parts are now also proved again by their hosts: all of an upload of up to 1 GiB, and a random GiB of a larger one. If one cannot be read, Complete gives 503.

## Limit
Each part was acknowledged when it was stored, and to lose one takes over n−k hosts, which lies outside P3. No check can rule that out at the moment of confirming: a part can be lost while the others are being proved.
To prove all of a large upload would make hosts read it for longer than S3 clients wait.

## Tests
`TestInterruptedWrites/copy_of_a_lost_object`, and `TestAJoinedContentWithALostPartIsNotWritten` in `internal/keeper`.
