# B1503: a Complete that was repeated after a 503 undid a later write

Status: fixed.

## How it showed
A model that tested the fixes to S3 found it on real processes. The first try had taken effect, and another writer had then replaced the key (P90).

## Cause
Only Abort knew that an earlier try was in doubt.

## Fix
Such a Complete goes on only if the key has its own object, or the one that the first try was to replace. Otherwise it gets 409.

## Cost
If the first try had not taken effect, the upload must begin again all the same. Its parts are not charged twice.

## Tests
`TestAnAbortAfterAFailedCompleteWaitsUntilThatIsSettled`.
