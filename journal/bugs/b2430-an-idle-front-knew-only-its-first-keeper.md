# B2430: an idle front or gateway did not learn of added keepers

Status: fixed.

## How it showed
A model saw an S3 write fail just after one member had become three, with the first stopped. Another repeated it on real processes, with two fronts whose configs named only that keeper (P28, P261).
The front that had written since the others were added went on. The idle one gave 503 until the first keeper was back. Release 0.1.0 did the same.
A model that tested the admin's tools also found idle fronts and gateways cut off for good, once the first keeper had been removed.

## Cause
A client asked who the keepers are only when it had a request.

## Fix
`Client.FollowHosts` also asks that, every ten seconds. The front now calls it, as the gateway did.
A program that is not running learns nothing, as docs/keepers.md says, and nor does one whose only keeper stops within ten seconds of the others' start.

## Cost
An idle front or gateway makes a small call or two to a keeper every ten seconds, and tries once a second while none answers.

## Tests
`TestAnIdleFrontOrGatewayLearnsOfAnAddedKeeper` in `internal/keeper`, which failed without the fix.
On real processes, in one run of the second finder's script, all seven fronts and gateways went on after the first keeper was removed, and after their own restart.
