# B2430: a front or gateway does not learn of added keepers, if those that it knows stop within ten seconds of their start

Status: fixed.

## How it showed
A model saw an S3 write fail just after one member had become three, with the first stopped. Another repeated it on real processes, with two fronts whose configs named only that keeper (P28, P261).
The front that had written since the others were added went on. The idle one gave 503 until the first keeper was back. Release 0.1.0 did the same.
A model that tested the admin's tools also found idle fronts and gateways cut off for good, once the first keeper had been removed.

## Cause
A client asked who the keepers are only when it had a request.

## Fix
`Client.FollowHosts` also asks that, every ten seconds. The front now calls it, as the gateway did.

A second model reopened this, since a program whose keepers all stopped within ten seconds of the others' start stayed cut off. Hosts now give anyone their newest set and the keepers that they know.
While no keeper answers, such a program asks three of its hosts every ten seconds. It takes a list of keepers only from one that is in the signed set and has answered, so a host cannot displace a true address.
Commands that run once do not ask hosts, so a config that has lain unused still needs a keeper that it names.

## Cost
An idle front or gateway makes a small call or two to a keeper every ten seconds, and tries once a second while none answers. It then also makes up to twelve calls every ten seconds, to hosts and the keepers that they name.

## Tests
The expected failure could never have passed, since its client was set to ask no host. It now has the usual client, and hosts have a minute to hear of the keeper.
`TestAnIdleFrontOrGatewayLearnsOfAnAddedKeeper` and `TestAFrontOrGatewayThatHasMissedAnAddedKeeperLearnsOfIt` in `internal/keeper/tests/keepers`, which failed without their fixes, and `TestAHostCannotMisleadAClientAboutKeepers` in `internal/client/core`.
On real processes, in one run of the second finder's script, all seven fronts and gateways went on after the first keeper was removed, and after their own restart. That was before hosts were asked.
