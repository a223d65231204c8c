# B3974: a host that becomes very slow while all keepers are cut off from it can be replaced

Status: open. Effect: repair.

## How it showed
Seeds 9300034 and 9301578 of the simulator broke `not-robbed` (P8, P33) at 5007672d. In each, all keepers were cut off from most hosts, for 15 or 19 minutes, and a few minutes into that one host began to answer minutes late.
It was declared gone 140 s after the cut had ended, in both. In seed 9301770 a host became slow 72 s before such a cut, and was gone four minutes into it. No slot was lost.

## Cause
The trace has no pings, so this is from the test. Probers wait two beats, so they miss a slow host, and only keepers wait for longer ([B80](b80-slow-host-gone-when-its-keeper-is-cut-off.md)).
`WeighDoubt` in `keeper/judge` spares a host that was known to be slow before its silence, and this one was not. So it counted as down, and too little of its grace was left for a first late answer.

## Tests
`TestAHostThatTurnsSlowWhileItsKeeperIsCutOffIsNotGone` in `internal/keeper/tests/members` is expected to fail. A prompt host behind the same cut is not gone. In a trial, nor was one that had been slow before the cut, which bears the cause out.
But that one answered four minutes late, and lost its seat within ten minutes of the cut's end. That was not traced.

## Known issue
The host has no offence recorded, and keeps each shelf until it has challenged a successor.
