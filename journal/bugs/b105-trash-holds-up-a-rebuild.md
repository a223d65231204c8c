# B105: a host's trash waited for a rebuild, which waited for the room that it took

Status: fixed.

## How it showed
A group had one seat lost. The only free host had room for one shelf, and in its trash a week-old shelf of the same group, whose own seat was sound. The trash stayed, and so did the loss.

## Cause
Since [B10](b10-a-slot-that-exists.md) a shelf stayed in the trash while any seat of its group was short, and gave up no room. After a large loss that is most groups.

## Fix
Keepers have a third answer (`trash/needed.go`). A shelf of a short group is *useful* if its own seat is sound, and so are k others. It outlasts its week, but gives way
when its room is wanted, after all the trash that is not needed. A host goes by the highest need that any keeper has, and asks again just before a write takes such room.

## Cost
The answer's format changed. A useful shelf gives way to a store as well as to a rebuild.
A shelf still keeps its room, even from a rebuild, while its own seat is in doubt or fewer than k others are sound. Its successor may have lost a slot unnoticed, and the file would then go with
the trash. A swarm with no other room needs more: `host status` says that the trash is needed, and `status` warns of the old loss.

## Tests
In `internal/keeper/tests/trash`: `TestTrashThatNoSeatLacksGivesWayToARebuild`, which failed before, and `TestASecondCopyOfOneOfTheLastSlotsKeepsItsRoom`, which fails without the k other seats.
In `shelf`: `TestAUsefulShelfOutlastsItsWeekAndIsTheLastToGiveWay`.

## Attacked
A second model read the fix, and undid it to see its test fail. No way was found for a last copy to give up its room.
