# B1564: after a restore, two hosts that had exchanged seats rebuilt their old shelves

Status: fixed.

## How it showed
Found by the simulator: seed 50269 at 2e387c5, first listed under [B1315](b1315-rare-mixes-of-faults.md). Two honest hosts had each other's seats for under three minutes.

## Cause
They had exchanged seats since the backup to which the catalog went back. A host that has a seat in a group can win no other, so both rebuilt in place, and the ring was then undone.

## Fix
In a recovery scan, a forgotten assignment that is later than the host's own seat can win its seat like any other. The seat that the host leaves becomes vacant, with that host as a source, and the other host then takes it.

## Tests
`TestAScanGivesAHostTheSeatThatItHasMovedTo` in `keeper/recovery`.
