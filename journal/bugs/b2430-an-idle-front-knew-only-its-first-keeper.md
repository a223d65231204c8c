# B2430: a front or gateway does not learn of added keepers, if those that it knows stop within ten seconds of their start

Status: partly fixed. Effect: requests.

## How it showed
A model saw an S3 write fail just after one member had become three, with the first stopped. Another repeated it on real processes, with two fronts whose configs named only that keeper (P28, P261).
The front that had written since the others were added went on. The idle one gave 503 until the first keeper was back. Release 0.1.0 did the same.
A model that tested the admin's tools also found idle fronts and gateways cut off for good, once the first keeper had been removed.

## Cause
A client asked who the keepers are only when it had a request.

## Fix
`Client.FollowHosts` also asks that, every ten seconds. The front now calls it, as the gateway did.

## Cost
An idle front or gateway makes a small call or two to a keeper every ten seconds, and tries once a second while none answers.

## What is left
A program whose keepers all stop within ten seconds of the others' start stays cut off, like one that was not running. Give it a new config.
A model that wrote none of the fix reopened this. The hosts that it knows could tell it of the new keepers, which has not been tried.

## Tests
`TestAnIdleFrontOrGatewayLearnsOfAnAddedKeeper` in `internal/keeper`, which failed without the fix.
On real processes, in one run of the second finder's script, all seven fronts and gateways went on after the first keeper was removed, and after their own restart.
Expected failure: `TestAFrontOrGatewayThatHasMissedAnAddedKeeperLearnsOfIt`.
