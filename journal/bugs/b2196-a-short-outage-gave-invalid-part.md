# B2196: Complete said `InvalidPart` of sound parts during a short outage

Status: fixed.

## How it showed
A model that tested the clients found it on real processes. S3's clients do not try again after that (P9, P190).

## Cause
A part that was `unavailable` counted as lost.

## Fix
Only a `lost` part is refused so. Any other that cannot be proved gives 503.

## Tests
`TestInterruptedWrites/copy_of_a_lost_object` in `s3`, which had expected 400 of an unavailable part.
