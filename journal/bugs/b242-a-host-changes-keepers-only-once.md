# B242: a host was passed to another keeper only once in its life

Status: fixed.

## How it showed
Found by a model that tested repair, and wrote none of the code. With processes and three keepers, a host was cut off from its keeper for three graces, and was passed to another. Over a deadline later it was cut off
from that one, and lost all its seats, though two keepers reached it (P33). That happened in three runs of four, and not without the second cut. Why the fourth run passed is not known.
A plain reboot could use up the one change, if a prober reached the host before its keeper did.

## Cause
A host must not be able to pass itself from keeper to keeper for ever. So a keeper never passed on a host that had been passed to it, however long ago.

## Fix
The limit is once in a deadline (`members/standing.go`). The host's downtime is saved in the same write.

## Cost
A host's record has a new field. A hostile host can make a change of keeper, which begins its grace again, once in each deadline. A host that is cut off from its new keeper within that deadline still lost its seats after two graces: see [B320](b320-cut-off-from-a-new-keeper.md).

## Tests
`TestAHostIsPassedOnEachTimeThatItsKeeperIsCutOffFromIt` in `internal/keeper/tests/members` fails without the fix. With processes, the host kept its seats in two runs.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, a host was cut off from each of three keepers in turn, and from the first again, for three graces each and over a deadline apart. It was passed on twice, and no seat moved.
