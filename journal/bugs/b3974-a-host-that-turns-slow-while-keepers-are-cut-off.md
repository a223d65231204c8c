# B3974: a host that becomes very slow while all keepers are cut off from it can be replaced

Status: fixed.

## How it showed
Seeds 9300034 and 9301578 of the simulator broke `not-robbed` (P8, P33) at 5007672d. In each, all keepers were cut off from most hosts, for 15 or 19 minutes, and a few minutes into that one host began to answer minutes late.
It was declared gone 140 s after the cut had ended, in both. In seed 9301770 a host became slow 72 s before such a cut, and was gone four minutes into it. No slot was lost.

## Cause
The trace has no pings, so this is from the test. Probers wait two beats, so they miss a slow host, and only keepers wait for longer ([B80](b80-slow-host-gone-when-its-keeper-is-cut-off.md)).
`WeighDoubt` in `keeper/judge` spares a host that was known to be slow before its silence, and this one was not. So it counted as down, and too little of its grace was left for a first late answer.

The first two seeds may have had another cause. A doubt ends after 21 minutes 15 seconds, and the longer cut with its 140 s comes to just that. A host that no keeper reaches for so long is [B1621](b1621-a-host-that-no-keeper-reaches-is-replaced.md).

## Fix
While keepers suspect their own network, five hosts wait a whole grace for a host that ordinary probes miss (`startPatientProbeByHosts` in `keeper/members`). If most get an answer, its silence is doubted like that of a prompt host.

## Cost
Up to 64 such probes at once from a keeper that is cut off. Lying probers can have a silence doubted, as they could before.

## Tests
`TestAHostThatTurnsSlowWhileItsKeeperIsCutOffIsNotGone` in `internal/keeper/tests/members`. As an expected failure it was wrong: the cut also parted the slow host from the test's own proxy, so nobody could reach it at all.
It now plays the cut in the proxy. The host turns slow three minutes into the cut, as in the seeds.
In `TestAHostThatTurnsSlowAsItsKeeperIsCutOffIsNotGone` it does so at once. Only that one fails without the fix: the other passed three runs of three with it taken out, so neither shows the seeds' own course. The seeds were not rerun, since every change to repair gives them another course.
