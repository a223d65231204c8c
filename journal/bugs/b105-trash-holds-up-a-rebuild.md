# B105: a host's trash waited for a rebuild, which waited for the room that it took

Status: open.

## How it showed
A group had one seat lost. The only free host had room for one shelf, and in its trash a week-old shelf of the same group, whose own seat was sound. The trash stayed, and so did the loss.

## Cause
Since [B10](b10-a-slot-that-exists.md) a shelf stays in the trash while any seat of its group is short, and gives up no room. After a large loss that is most groups.

## What was tried
Nothing was built. To keep only shelves whose own seat is short would free a second copy of one of a file's last slots for its age alone, which `TestTheTrashOutlastsAShortGroup` forbids.
The fix is a third answer from keepers, for a shelf that outlasts its week but gives way to a rebuild.

## Cost
None.

## Tests
`TestTrashThatNoSeatLacksGivesWayToARebuild` in `internal/keeper` is an expected failure. It also shows that the seat is rebuilt once the trash is gone.

## Known issue
A host keeps a shelf in its trash while any seat of that shelf's group is lost. If every host that could take the seat has no room but such trash, the seat is not rebuilt.
`status` warns of the old loss, and `host status` says that the trash is needed. Add a host, or raise one's `--space`.
