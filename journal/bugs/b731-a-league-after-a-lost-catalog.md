# B731: after a lost catalog, hostile hosts can use an unfinished store to have honest hosts' seats moved

Status: partly fixed. Effect: requests.

## How it showed
Found by a model that read the documents. The threat model admitted it under [B49](b49-old-labels-in-a-recovery.md), whose fix does not reach it.
On fake time, at 2 of 4, two holders kept a file that nobody had stored, and the catalog was lost. The file was listed, the two refused it to rebuilders, and an honest holder lost its seat (P59).
Without the trigger the test finds nothing. It has not been run on real processes.

## Cause
Shelves keep no tickets, so a lost catalog cannot tell a file that k shelves prove from one that was acknowledged. It is repaired in full, and a holder that does not fill its hole is replaced.

## What was tried
Outside a recovery such a file is partial, and no seat moves for it. We treated it so here too. A lying holder then kept a true file short of a slot for good,
and `TestAFileThatIsListedInARecoveryLeavesAHolderThatWillNotRepairIt` failed. So it was not kept. To tell the two files apart needs a receipt on the shelves.

## Fix
The two files need not be told apart, if neither's repair depends on those seats. A recovered file is *disputed* if at most n−k shelves prove it, and the holder of a seat answers that it has no such slot (`recovery/grow.go`).
It is then partial in its group, so no seat moves for it, and it is rescued to a new group, as it already was after `end-wait`. A true file is repaired there in full. Holders that are only away dispute nothing.

## What is left
A file that over n−k shelves prove, of which fewer than k are honest. That takes an operator, to give honest hosts the slots of a store that it does not finish. We did not dispute those files too:
after a keeper's removal no list is signed, so one liar in each group could have the whole archive copied.

## Cost
A disputed file takes a new group, and its old slots stay. An interrupted store can leave one. Each shelf has one rescue at most.

## Tests
In `internal/keeper`, `TestHostsCannotTakeSeatsFromOthersWithAFileThatTheyAddAfterALostCatalog` failed without the fix. `TestAFileThatItsOtherHoldersDenyAfterALostCatalogIsRepaired` has the true file.
`TestHostsAndAnOperatorCannotTakeSeatsWithAnUnfinishedStoreAfterALostCatalog` is expected to fail.

## Known issue
After a lost catalog, an unfinished store that over n−k hosts have kept is listed. If fewer than k of those are honest, the rest can withhold it from rebuilders. The group's other hosts cannot fill those holes, and lose their seats.
That costs repair traffic, and each seat is drawn anew, so it may go to another hostile host. A file stays readable while at most n−k of its hosts are hostile.
