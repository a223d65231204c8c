# B600: `host leave` called a host safe to delete while its trash had one of a file's last k slots

Status: fixed.

## How it showed
Found by a model that tested the operator's tools, on real processes, in four runs of four. At 2 of 4, a leaving host handed its shelf over and was stopped. Then two hosts died, and one file's slot rotted on a third.
Repair rebuilt the group's other file, and left holes for this one. From then on `host leave` said that the stopped host's folder could be deleted, and deleting it lost the file (P42, P11). Starting the host healed the file in a second.

## Cause
A shelf in the trash did not count as needed for a seat whose only fault was known holes, since the repair that left them had been told of that shelf. But its host may have been off then.

## Fix
The keeper asks. For such a seat it reads the holes' slots from the host's trash, and the shelf is needed unless the host answers that it lacks them too (`mayFillHoles` in `report/account.go`).
It asks for the first 16 stripes of each, so a slot that is damaged in all of those is taken to be lacking.

## Cost
One read of the host for each such shelf, each time that a leaving host is asked about. While a file is lost, a host that has a shelf for one of its holes must be running to be called safe.
If it has a part of such a slot that repair cannot use, it is not called safe until the file is stored again.

## Tests
`TestTrashIsNeededForAHoleUntilItsHostSaysThatItLacksTheSlotToo` in `keeper/tests/trash` fails without the fix. In the model's case, `host leave` now exits 1 and says to keep the host running.

## Attacked
By a model that wrote none of the fix, on real processes. The stopped host was not called safe, and once started it was safe only after the file had healed.
While reads of its trash failed it was called safe, and a file was lost ([B611](b611-a-read-error-made-trash-seem-needless.md)).
