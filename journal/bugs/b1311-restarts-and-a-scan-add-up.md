# B1311: under a keeper that keeps restarting, a silence and a recovery scan can add up to over a deadline

Status: open. Effect: repair.

## How it showed
Found by the simulator: seed 28345, just before b11e632, broke `repaired` (P4) by two minutes. The only keeper restarted every three or four minutes, so a dead host was declared gone only after 13 minutes ([B37](b37-restarting-keepers.md)).
A minute before that, a mark that a stolen key had signed began a recovery scan. No run of the keeper lasted a grace, so the scan took the full 20 minutes that P37 allows ([B277](b277-keepers-that-restart-in-turn-never-end-a-scan.md)). The seats moved within three seconds of its end.

The 13 minutes alone broke `repaired` in seed 50834 at 2e387c5. Four of a group's six hosts were liars, one died, and the last lost its disk before the dead one was given up. The files could still be read.

## Why it stays
The keeper cannot tell that mark from a true sign that its catalog has gone back. A scan may end early only once no hosts have come back for a whole grace, and a keeper that has not listened for so long does not know that.
A shorter scan would take seats from slow hosts that hold them rightly.

Nothing was built for the silence. The next keeper could go on from its saved length. But the host may have come and gone while no keeper ran, and two short silences would then cost it its seats (P33).
Only the keepers' wall clocks could show that the gap was too short for that.

## Tests
Expected failure: `TestRestartsOfTheKeeperDoNotPutOffTheVerdictOnADeadHost` in `internal/keeper`.

## Known issue
If every keeper restarts every few minutes, a dead host is given up after about 13 minutes, and not 5. A recovery of the catalog at the same time can then make its repair late.
