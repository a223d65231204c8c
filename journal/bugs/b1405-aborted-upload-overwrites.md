# B1405: an aborted upload overwrote its key

Status: fixed.

## How it showed
A Complete timed out, the Abort got 204, and the key then got the upload. Found by a model that tested S3, on real processes.

## Cause
An Abort knew nothing of a Complete under way.

## Fix
They take turns. After a Complete with an unknown outcome, an Abort first commits an empty version, which settles it, and then looks at the key. That Abort needs the keepers.

## Tests
`TestInterruptedWrites` and `TestAnAbortAfterAFailedCompleteWaitsUntilThatIsSettled`.
