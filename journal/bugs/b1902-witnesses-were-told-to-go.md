# B1902: `host leave` told a witness with no seat that it was safe, and names then stopped

Status: fixed.

## How it showed
Two models that tested on real processes found it. Seven hosts of 15 were told within 0.1 s that they could go, and were deleted. Names and S3 then needed `end-wait --yes`. For 100 s `status` still said that stores were taken.

## Cause
Keepers hold a witness back only once they know that it is leaving, which they learn at their next ping. The command asked before that.

## Fix
A leave is safe only once the keepers have the host as leaving or given up, and it is no witness any more. And `status` no longer waits for probers before it counts a silent witness as away.

## Cost
A host with no seat takes a beat or two to leave. One that is stopped must be started, or wait out the grace.

## Tests
`TestALeaveIsSafeOnlyOnceTheKeepersKnowOfIt` in `app/volunteer`, and `TestNothingIsAcknowledgedWithoutTheWitnesses` in `internal/keeper/tests/witnesses`.
