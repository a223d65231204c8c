# B1503: a Complete that was repeated after a 503 undid a later write

Status: fixed.

## How it showed
A model that tested the fixes to S3 found it on real processes. The first try had taken effect, and another writer had then replaced the key (P90).

## Cause
Only Abort knew that an earlier try was in doubt.

## Fix
A failed write names the one version that can have it (`client.UnsureError`). Complete and Abort first make an empty version, and then look there.
The first fix compared the key with what it had before. A second model showed that a delete gets past that.

## Tests
`TestACompleteThatSucceededUnheardUndoesNoDelete`, and `TestAnAbortAfterAFailedCompleteWaitsUntilThatIsSettled`.
