# B1504: Complete confirmed an upload whose part had been lost

Status: fixed.

## How it showed
A model that tested the fixes to S3 found it on real processes. Over n−k slots of a part were spoiled before the Complete, which then replaced a sound key (P90, P94).

## Cause
What a client has stored itself is not proved again, however long ago that was.

## Fix
Complete asks the keepers about each part, and refuses one that cannot be read with `InvalidPart`.

## What is left
A loss that keepers have not found yet still passes. It takes over n−k hosts, and so lies outside P3. Having every part proved again would make hosts read a whole snapshot while the client waits.

## Tests
`TestInterruptedWrites/copy_of_a_lost_object`.
