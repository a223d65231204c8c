# B1311: under a keeper that keeps restarting, a silence and a recovery scan added up to over a deadline

Status: fixed.

## How it showed
Found by the simulator: seed 28345, just before b11e632, broke `repaired` (P4) by two minutes. The only keeper restarted every three or four minutes, so a dead host was declared gone only after 13 minutes ([B37](b37-restarting-keepers.md)).
A minute before that, a mark that a stolen key had signed began a recovery scan. No run of the keeper lasted a grace, so the scan took the full 20 minutes that P37 allows ([B277](b277-keepers-that-restart-in-turn-never-end-a-scan.md)). The seats moved within three seconds of its end.

The 13 minutes alone broke `repaired` in seed 50834 at 2e387c5. Four of a group's six hosts were liars, one died, and the last lost its disk before the dead one was given up. The files could still be read.

## Cause
Each run of a keeper began a silent host's grace again, so only its downtime ended it, after two and a half graces.

## Fix
The host's record has the length of its confirmed silence, and when that was saved. A keeper that takes the host over within 75 s goes on from there, unless that is the first change of keeper in this silence (`ResumeSilence` in `keeper/judge`).
That is the break that a running keeper already allows itself. After a longer one the grace begins again: the host may have come and gone, and two short silences must not cost it its seats (P33).

The scan is as long as it was. A shorter one would take seats from slow hosts that hold them rightly.

## Cost
The break is measured by the wall clock. One that is wrong costs the old delay or, if it hides a long break, joins two confirmed silences into one. So does a return that lies wholly within a break of under 75 s ([B2051](b2051-two-silences-are-taken-for-one.md)). Neither blames the host.

## Tests
`TestRestartsOfTheKeeperDoNotPutOffTheVerdictOnADeadHost` and `TestTwoSilencesWithAnUnseenReturnBetweenThemAreNotTakenForOne` in `internal/keeper/tests/repair`.
