# B381: after a lost catalog, `host leave` can wait for good on a shelf that the keepers no longer know

Status: partly fixed. Effect: requests.

## How it showed
Noted as a cost of [B360](b360-trash-that-did-not-come-back.md), and run by a model that tested that fix. On real processes, a keeper's key was revoked and the catalog lost while four leaving hosts were off. They came back, and every file was stored again.
`host leave` still ended with "no progress" in three runs of three, and `purge` had nothing to free. With the keeper removed but not revoked, the hosts left. No file is harmed. That breaks P78.

## Cause
A revoked label makes no record of its group ([B250](b250-revoked-while-hosts-were-away.md)), and a handover or a purge needs one. Trash of an unknown group also counts as needed, even if its head is damaged.

## Fix
Such a shelf is *superseded* once every file that any host is recorded to keep in its group has a whole copy in another (`report/account.go`). A leaving host that has only superseded shelves is safe to switch off.
Nothing is dropped, and no record is made, which would let a revoked key fill the catalog.

On an invited host a revoked keeper's label now counts as a removed keeper's does, so its group gets a record, and the shelf can be dropped like any other.

The catalog has no record of an empty shelf on a guest, so the keeper asks its host. The shelf is superseded if it names no slot, has no seal that counts any, and gave no read error.

## What is left
Trash of an unknown group whose head is damaged. Nothing says which files it has, so no keeper can tell that they have other copies, and to call it safe would break P42.

On a guest, a shelf with a slot of a store that failed. That file can never be stored again, and no keeper can tell it from one that was acknowledged.

## Cost
A host's account has a new field, and the volunteer's command must be of this version to use it. For these shelves the volunteer has the keeper's word, and no successor's proof, as it has for the trash.
A host that stays keeps them, and they take its room.

## Tests
`TestAShelfOfALostGroupUnderARevokedLabelIsSupersededOnceItsFilesAreStoredAgain` and `TestAnEmptyShelfUnderARevokedLabelLetsAnInvitedHostLeave` in `keeper/tests/trash`, and two cases in `volunteer`'s `report_test.go`.
`TestAnEmptyShelfUnderARevokedLabelLetsAGuestLeave` failed without its fix, which `TestAShelfThatCannotNameItsFilesDoesNotPassForEmpty` keeps from going too far.
Expected failure: `TestTrashOfALostGroupThatCannotBeDescribedIsNeededForEver` in `keeper/tests/trash`.
A second model checked the test that replaced the expected failure, which had asked for a drop without a successor. It fails with the fix undone, and if a shelf is superseded while a file has no other copy.

## Attacked
In its author's rerun on real processes, four hosts each had three such shelves. `host leave` did not end before the files had been stored again, and then did at once. All 12 files were read with those hosts off.

A model that wrote none of it, also on real processes, could not have a needed host called safe: not with one file of its group still to be stored again, nor with three of the five new hosts paused.
The command of 3a3fd73 still read the account. But if the hosts had gone off while stores were under way, `host leave` never ended, because of empty shelves or the slots of those stores.
Without the revocation the empty shelves went by themselves. Not run: a shelf that gives read errors during its inventory, while the group's other hosts are away.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds for "safe to switch off". But P234 wants the shelf named and a failure, and not a wait, so the bug stays open.

- **A damaged head in the trash.** The head is all that says which files the shelf has, and the catalog that knew is lost. In one world they have other copies, and in another they have none. Every readable byte is the same, so "safe to switch off" would be false in the second (P42).
- **A guest's slot under a revoked label.** A failed store looks like an acknowledged one ([B581](b581-a-failed-store-after-a-lost-catalog.md#the-argument-for-a-limit)), so the slot is needed. A handover would have an honest host copy it, and so let a revoked key fill the swarm ([B250](b250-revoked-while-hosts-were-away.md#why-no-fix-is-possible-for-guests)).

A guest's slot whose term is over stays for the same reason: to end it takes a record in the catalog, and a revoked key could make any number of those. Only receipts on shelves, a new format, would tell these cases apart.

## Known issue
After a lost catalog, `host leave` does not end on a host that has a damaged shelf in its trash whose group the keepers no longer know. Nor does it on a guest, if such a group has a revoked keeper's label, and its shelf has a slot of a store that failed. No file is harmed.
Once `status` names no acknowledged file that is in no packing list, and `host status` shows no seats, the admin can tell the volunteer to switch off. They should keep the folder if they can.
