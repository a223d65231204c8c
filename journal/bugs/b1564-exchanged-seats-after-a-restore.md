# B1564: after a restore, two hosts that had exchanged seats rebuild their old shelves

Status: open. Effect: repair.

## How it showed
Found by the simulator: seed 50269 at 2e387c5, first listed under [B1315](b1315-rare-mixes-of-faults.md). Two honest hosts had each other's seats for under three minutes.

## Cause
They had exchanged seats since the backup to which the catalog went back. A host that has a seat in a group can win no other, so both rebuilt in place, and the ring was then undone.

## Tests
Expected failure: `TestAScanGivesAHostTheSeatThatItHasMovedTo` in `keeper/recovery`.

## Known issue
It costs two needless rebuilds. No file is at risk, and the seats are put right without help.
