# B1672: a slot that is damaged in three places can go to the trash with no check that another host has it

Status: limit.

## How it showed
A model that compared the documents with the promises found it. Only [the list of attacks](../attacks-and-defences.md#limits) admitted it, against P30.

## Cause
Nothing on the shelf names the slot any more, so the host cannot make a challenge for it. The host did not even look in its own packing list.

## Fix
Before a handover the host looks for bytes that no header and no line of the log accounts for (`Store.Unnamed`). It names them by its packing list, or, if that is lost too, by the slots that the successor keeps.
It then challenges the successor for those as for any other.

Bytes that nobody names still go to the trash. They have no root, so no challenge of them exists, and no reader can be served from them. To keep the shelf instead would keep for good
each one on which a power cut has left part of an unconfirmed upload, since that looks the same, and its host could never leave.

## Cost
A new call between hosts. A successor of release 0.1.0 lacks it, and names nothing. A handover reads each slot's header once more.

## Tests
`TestASlotThatHasLostItsHeaderAndTheLogNeedsItsSuccessorsProof` in `host`. It replaces an expected failure that looked only at `Shelf.Kept`.

## What is left
A model that wrote none of the fix reopened this. If the packing list is lost too, a drop that names no successor sends the cells to the trash, and a stolen key can order that (P30). That a kept shelf would hold up a leave until a purge is a cost.
Expected failure: `TestASlotThatHasLostItsHeaderAndTheLogIsNotDroppedWithNoSuccessor` in `host`.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds.

The disk has lost that slot before any drop. Every read, proof and rebuild opens a slot by its header, so its cells serve nobody, even once a keeper has sent the packing list again (`TestCellsThatNothingNamesServeNoReader`). The trash costs no file a slot.
P30 asks for a challenge, and the host has no root to check one against. A root from the keeper or the successor does not help, as a thief names both.
The one other choice is never to give up such bytes. But an upload syncs its line of the log together with its cells, so a power cut leaves the same bytes as this damage does.
Those shelves could then never be handed over, against P234, and a purge goes by places, so it could not free them.
